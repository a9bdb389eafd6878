# A pandas `Timestamp` outside the years 1 to 9999 was stored in 1970 or 1972

- **Found by** the `pages` tester, a model: `pages/value_cases year`.
- **Symptom.** A time in the year 58970 became `1970-06-27T00:00:00.000000Z` in keys and values.
- **Cause.** `datetime.isoformat` reads the year of the base class, which is then a placeholder.
- **Fix.** A datetime whose `year` in UTC is outside that range is invalid.
- **Test.** `test_datetime_with_year_out_of_range_is_refused` in `bindings/python/tests/test_values.py`, with a stub.
- **Cost.** None.
