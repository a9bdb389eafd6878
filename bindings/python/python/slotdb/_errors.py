"""Errors, grouped by what the caller does next. A rejected transaction is a `Verdict`, not an error."""

from typing import Literal

RefusalReason = Literal[
    "overloaded", "unavailable", "permission_denied", "not_retained", "contention", "wrong_database", "sealed", "closed"
]


class Error(Exception):
    """The base class of all slotdb errors."""

    def __str__(self) -> str:
        return str(self.args[0])


class InvalidInputError(Error, ValueError):
    """Nothing was applied, and the same request would fail again."""


class RefusedError(Error):
    """Nothing was applied and nothing will be. The request may be sent again."""

    def __init__(self, message: str, reason: RefusalReason) -> None:
        super().__init__(message, reason)
        self.reason = reason


class OutcomeUnknownError(Error):
    """The write may have been applied, or may be applied later. `resolve_intent(intent_id)` decides which."""

    def __init__(self, message: str, intent_id: str) -> None:
        super().__init__(message, intent_id)
        self.intent_id = intent_id
