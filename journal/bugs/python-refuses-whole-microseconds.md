# Python refused whole microseconds in Google's datetimes

- **Found by** the `pages` tester, a model: `pages/value_cases microseconds`.
- **Symptom.** A `DatetimeWithNanoseconds` of proto-plus at 05.500000 was "not a whole number of microseconds".
- **Cause.** The fix of `python-drops-nanoseconds.md` required a `nanosecond` of 0. In that class it is the whole fraction.
- **Fix.** It must be a multiple of 1,000.
- **Test.** `test_nanosecond_of_whole_microseconds_is_accepted` in `bindings/python/tests/test_values.py`, with a stub.
- **Cost.** None.
