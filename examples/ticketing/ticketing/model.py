"""The event's configuration and the validated requests."""

import unicodedata
from dataclasses import dataclass
from typing import Annotated

from pydantic import BaseModel, ConfigDict, Field, ValidationError, field_validator

MAX_NAME_LENGTH = 80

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

    customer: str = Field(min_length=1, max_length=MAX_NAME_LENGTH)

    @field_validator("customer")
    @classmethod
    def normalize_customer(cls, customer: str) -> str:
        """Names that look alike are one customer, or a trailing space would evade the ticket limit."""
        visible = "".join(character for character in customer if unicodedata.category(character) != "Cf")
        name = " ".join(unicodedata.normalize("NFKC", visible).split())
        if not 1 <= len(name) <= MAX_NAME_LENGTH:
            raise ValueError(f"customer has {len(name)} characters after normalization")
        return name.casefold()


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


def describe_validation_error(error: ValidationError, event: Event) -> str:
    """States the rule of the first invalid field. The page shows this text to the buyer."""
    first_error, limit = error.errors()[0], event.customer_ticket_limit
    match first_error["loc"]:
        case (field,) if first_error["type"] == "extra_forbidden":
            return f"The request has the unknown field {field}."
        case ("customer",):
            return f"Enter a name of 1 to {MAX_NAME_LENGTH} characters that is not blank."
        case ("quantity",):
            return f"The quantity must be a whole number from 1 to {limit}."
        case ("seats", *_):
            return f"Choose 1 to {limit} different seats of the seat map."
        case ("request_id" | "hold_id" as field,):
            return f"{field} must have 1 to 64 ASCII letters, digits or hyphens."
    return "The request must be a JSON object with valid Unicode text."
