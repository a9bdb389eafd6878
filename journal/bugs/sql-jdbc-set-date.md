# JDBC's setDate always failed

Found by a tester, a model.

**How it showed.** `created::date = ?` with `setDate` failed with "is not a time".

**Cause.** The driver sends `2027-01-07 +00`, and the parser took an offset only after a time of day.

**Fix.** A date followed by a space and an offset is midnight at that offset, as in PostgreSQL.

**Test.** `test_jdbc_binds_a_date`, and three cases of `test_dialect.py`. `setFloat` is still refused, since `float4` is not supported.
