"""The strings that stand for dates, times and UUIDs in keys and values.

A repeated write is compared by its bytes, so these forms must never change.
"""

from datetime import UTC, date, datetime
from uuid import UUID


def convert_to_text(value: object) -> str | None:
    """Returns `None` for a type without such a string. A `datetime` has a fixed width in UTC, so it sorts by time."""
    if isinstance(value, UUID):
        return UUID.__str__(value)
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"the datetime {value} has no time zone")
        return datetime.isoformat(value.astimezone(UTC), timespec="microseconds").replace("+00:00", "Z")
    return date.isoformat(value) if isinstance(value, date) else None
