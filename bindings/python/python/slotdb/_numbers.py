"""The conversion of a number that is not exactly an `int` or a `float`, which can run its own Python code."""

import math
from typing import Any


def convert_to_float(value: Any) -> float | None:
    """Returns `None` for a NumPy type that is no integer or float. `float` of a `timedelta64` discards its unit."""
    kind = getattr(getattr(value, "dtype", None), "kind", "f")
    if not isinstance(value, int | float) and str(kind) not in ("i", "u", "f"):
        return None
    # Unlike `float`, it parses no string.
    return math.ldexp(value, 0)
