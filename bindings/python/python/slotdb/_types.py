"""Arguments and results. The native module sets the fields of the dataclasses in order, without `__init__`."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import date
from decimal import Decimal
from typing import Any, Generic, Literal, TypedDict, TypeVar
from uuid import UUID

KeyPart = str | int | bool | bytes
_ArgumentPart = KeyPart | UUID | date
Key = _ArgumentPart | tuple[_ArgumentPart, ...]
"""A key argument: a tuple, or one part, which means the tuple of that part. Results always hold tuples."""
ScanBound = _ArgumentPart | float | Decimal | tuple[_ArgumentPart | float | Decimal, ...]
"""A key whose numbers can have any precision, as indexed values can."""
WatchedTables = str | Sequence[str | tuple[str, Key]]
"""One table, or a list of tables and `(table, prefix)` pairs."""

Route = Literal["auto", "direct", "log"]
Operator = Literal["==", "!=", "<", "<=", ">", ">="]
FailureReason = Literal[
    "row_exists",
    "row_absent",
    "version_mismatch",
    "field_mismatch",
    "below_floor",
    "above_ceiling",
    "unique_violation",
    "range_changed",
    "exhausted",
]
Outcome = Literal["committed", "rejected", "aborted", "invalid"]
MutationResult = int | list[tuple[KeyPart, ...]]
"""The new value of an increment, or the keys of an allocation."""
_T = TypeVar("_T")


class Options(TypedDict, total=False):
    """Settings of one handle. At most one of `consistency`, `at_position` and `at_time_ms` may be given."""

    consistency: Literal["strong", "strong_snapshot", "local", "stale"]
    at_position: int
    at_time_ms: int
    min_position: int
    timeout: float
    route: Route
    fractions: Literal["float", "decimal"]


class ScanOptions(TypedDict, total=False):
    """Rows under `prefix`, from `start` inclusive to `end` exclusive. With `index`, these bound the indexed values.

    A row must pass each `(path, operator, operand)` of `where`. Its value has only `fields`, or with `keys_only` none.
    """

    prefix: ScanBound
    start: ScanBound | None
    end: ScanBound | None
    index: str | None
    reverse: bool
    limit: int | None
    where: Sequence[tuple[str, Operator, object]]
    fields: Sequence[str] | None
    keys_only: bool


class KeyRange(TypedDict, total=False):
    """The keys under `prefix`, from `start` inclusive to `end` exclusive."""

    prefix: Key
    start: Key
    end: Key


@dataclass(frozen=True, slots=True)
class Row:
    """`version` is the position of the last write, or 0 for the caller's own write that is not in the log yet."""

    key: tuple[KeyPart, ...]
    value: Any
    version: int
    expires_at_ms: int | None
    _unfolded_value: bytes | None = field(default=None, repr=False, compare=False)


class _IteratorItem:
    """`_guard` gives the item back to its iterator if a signal handler's exception discards it."""

    __slots__ = ("_guard",)


@dataclass(frozen=True, slots=True)
class Page(_IteratorItem):
    """Consecutive rows of the snapshot at `position`."""

    rows: list[Row]
    position: int
    _range_check: str = field(repr=False, compare=False)


@dataclass(frozen=True, slots=True)
class CursorPage(Page):
    """`cursor` is URL-safe text that continues the scan in any client, or `None` on the last page."""

    cursor: str | None


@dataclass(frozen=True, slots=True)
class JsonPage:
    """`body` is a JSON object with `rows`, `position` and `cursor`, in the form of the HTTP API."""

    body: bytes
    position: int
    cursor: str | None


@dataclass(frozen=True, slots=True)
class FailedCheck:
    """`row` is the row that the check saw. `path` and `index` name the field or the unique index."""

    table: str
    key: tuple[KeyPart, ...]
    reason: FailureReason
    row: Row | None
    path: str | None
    index: str | None


class _Decision:
    __slots__ = ()
    outcome: Outcome
    results: list[MutationResult]

    @property
    def committed(self) -> bool:
        return self.outcome == "committed"

    @property
    def counter(self) -> int | None:
        """The first integer result: the value after an increment, or the number of rows that `delete_range` removed."""
        return next((result for result in self.results if isinstance(result, int)), None)

    @property
    def allocated_keys(self) -> list[tuple[KeyPart, ...]] | None:
        """The keys of the first allocation."""
        return next((result for result in self.results if isinstance(result, list)), None)

    def __bool__(self) -> bool:
        return self.committed


@dataclass(frozen=True, slots=True)
class Verdict(_Decision):
    """What the log decided. The outcome `invalid` appears only when resolving, and `message` has its cause.

    `results` has one element for each increment and allocation of a commit. Once it has left the history,
    `results` is empty and `results_lost` is true.
    """

    intent_id: str
    position: int
    outcome: Outcome
    failed_check: FailedCheck | None
    results: list[MutationResult] = field(default_factory=list, hash=False)
    results_lost: bool = False
    message: str | None = None


@dataclass(frozen=True, slots=True)
class KeyVerdict(_Decision):
    """The verdict that an idempotency key has, with the position of its first use."""

    position: int
    outcome: Outcome
    failed_check: FailedCheck | None
    results: list[MutationResult] = field(hash=False)
    results_lost: bool = False
    message: str | None = None


@dataclass(frozen=True, slots=True)
class KeyedRun(Generic[_T]):
    """If `repeated`, the key had its verdict already, so the call wrote nothing and `value` is `None`."""

    verdict: KeyVerdict
    repeated: bool
    value: _T | None


@dataclass(frozen=True, slots=True)
class InsertReceipt:
    """`verdict` is `None` if the direct path acknowledged the row, which is durable but has no position yet."""

    verdict: Verdict | None

    @property
    def accepted(self) -> bool:
        """Whether the row is durable. `False` means that a different row already has the key."""
        return self.verdict is None or self.verdict.committed

    def __bool__(self) -> bool:
        return self.accepted


@dataclass(frozen=True, slots=True)
class Change:
    """An expiry is both `deleted` and `expired`. `previous` is the row before, if the watch asked for it."""

    key: tuple[KeyPart, ...]
    deleted: bool
    value: Any
    expires_at_ms: int | None
    table: str = ""
    expired: bool = False
    previous: Row | None = None


@dataclass(frozen=True, slots=True)
class ChangeSet(_IteratorItem):
    """The rows within the watched ranges that one transaction wrote."""

    position: int
    time_ms: int
    changes: list[Change]


@dataclass(frozen=True, slots=True)
class Conflict:
    """An insert that lost to a different row with the same key."""

    position: int
    intent_id: str
    table: str
    key: tuple[KeyPart, ...]
    value: Any


@dataclass(frozen=True, slots=True)
class IndexInfo:
    name: str
    paths: list[str]
    unique: bool
    ready: bool
    build_error: str | None
    included_paths: list[str]


@dataclass(frozen=True, slots=True)
class TableInfo:
    name: str
    direct: bool
    indexes: list[IndexInfo]
    declared_fields: dict[str, str]


@dataclass(frozen=True, slots=True)
class SubscriptionStatus:
    name: str
    tables: list[str]
    position: int
    lag_ms: int | None
    """The age of the first change that is not acknowledged, or 0. `None` if there is an `error`."""
    error: str | None
