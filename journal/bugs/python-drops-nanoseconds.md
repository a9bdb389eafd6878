# Python dropped the nanoseconds of a pandas `Timestamp`

- **Found by** the `drivers` tester, a model: `drivers/nanosecond_timestamps_share_key`.
- **Symptom.** Puts under two unequal keys left one row. `pandas.NaT` raised a bare `ValueError`.
- **Cause.** Every subclass of `datetime` was written with six decimals.
- **Fix.** One whose `nanosecond` is not a multiple of 1,000 is invalid in keys, bounds and values, and so is `NaT`. More decimals would change stored keys and their order.
- **Test.** `test_datetime_with_nanoseconds_is_refused` in `bindings/python/tests/test_values.py`, with a stub. The script passes with pandas.
- **Cost.** A program that relied on the truncation must call `floor("us")`.
- **Regression.** The first fix also refused whole microseconds: `python-refuses-whole-microseconds.md`.
