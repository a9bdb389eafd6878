"""The event's configuration and the validated requests."""

import unicodedata
from dataclasses import dataclass
from typing import Annotated

from pydantic import BaseModel, ConfigDict, Field, field_validator

Identifier = Annotated[str, Field(pattern=r"^[A-Za-z0-9-]{1,64}$")]


@dataclass(frozen=True)
class Event:
    event_id: str = "concert"
    row_names: str = "ABCDEF"
    seats_per_row: int = 12
    general_admission_capacity: int = 100
    customer_ticket_limit: int = 6
    hold_ttl_seconds: float = 120

    def list_seat_keys(self) -> list[tuple[str, str, int]]:
        return [(self.event_id, row, number) for row in self.row_names for number in range(1, self.seats_per_row + 1)]

    def list_seat_rows(self) -> list[list[str]]:
        return [[f"{row}{number}" for number in range(1, self.seats_per_row + 1)] for row in self.row_names]


class CustomerRequest(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, strict=True)

    customer: str = Field(min_length=1, max_length=80)

    @field_validator("customer")
    @classmethod
    def normalize_customer(cls, customer: str) -> str:
        """Names that look alike are one customer, or a trailing space would evade the ticket limit."""
        visible = "".join(character for character in customer if unicodedata.category(character) != "Cf")
        if words := unicodedata.normalize("NFKC", visible).casefold().split():
            return " ".join(words)
        raise ValueError("the name is blank")


class WriteRequest(CustomerRequest):
    """A retry repeats `request_id`, which is the idempotency key. It also becomes the id of a new hold or order."""

    request_id: Identifier


class QuantityRequest(WriteRequest):
    quantity: int = Field(ge=1, le=100)


class SeatsRequest(WriteRequest):
    seats: list[Identifier] = Field(min_length=1, max_length=100)

    @field_validator("seats")
    @classmethod
    def check_unique(cls, seats: list[str]) -> list[str]:
        if len(set(seats)) != len(seats):
            raise ValueError("seats contains a duplicate")
        return seats


class HeldSeatsRequest(SeatsRequest):
    """Applies to `seats`, which are some or all of the seats of the hold."""

    hold_id: Identifier
