"""The strings that stand for dates, times and UUIDs in keys and values.

A repeated write is compared by its bytes, so these forms must never change.
"""

from contextlib import suppress
from datetime import MAXYEAR, MINYEAR, UTC, date, datetime
from uuid import UUID


def convert_to_text(value: object) -> str | ValueError | None:
    """Returns `None` for a type without such a string. A `datetime` has a fixed width in UTC, so it sorts by time.

    The error of an invalid value is returned, which tells it from an exception that a signal handler raises.
    """
    if isinstance(value, UUID):
        return UUID.__str__(value)
    if isinstance(value, datetime):
        # A subclass, such as pandas's `Timestamp`, can be more precise than the string. Its `NaT` has NaN here.
        # In Google's `DatetimeWithNanoseconds`, `nanosecond` includes the microseconds.
        if getattr(value, "nanosecond", 0) % 1000:
            return ValueError(f"the datetime {value} is not a whole number of microseconds")
        if value.utcoffset() is None:
            return ValueError(f"the datetime {value} has no time zone")
        with suppress(OverflowError):
            utc_value = value.astimezone(UTC)
            # pandas permits other years, for which `datetime.isoformat` reads a placeholder.
            if MINYEAR <= utc_value.year <= MAXYEAR:
                return datetime.isoformat(utc_value, timespec="microseconds").replace("+00:00", "Z")
        return ValueError(f"the datetime {value} is outside the years 1 to 9999 in UTC")
    return date.isoformat(value) if isinstance(value, date) else None
