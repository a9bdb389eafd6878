# JDBC read a price of 20 as 562949953421314

Found by a tester, a model (3.1).

**How it showed.** From its fifth execution, JDBC keeps the description of a portal and asks for binary values. One write then turned an inferred `bigint` into `numeric`, or reordered `SELECT *`, and the driver decoded the new rows by the old columns.

**Cause.** The columns were compared only with a description of the statement, not of a portal.

**Fix.** `server/prepared.rs` keeps the columns of the first description or execution. Rows without a new description are sent only if the statement has never had other columns. The error has PostgreSQL's message and routine, by which JDBC and asyncpg prepare the statement again.

PostgreSQL also fails a newly described portal. We do so only if the statement was described: psycopg describes every portal and decodes it correctly, and it would otherwise fail until its connection ends, after one ordinary write.

A first version compared the columns after it had checked the count of format codes, so an added column gave JDBC a protocol error, which it does not retry. Only the test with the real driver showed that.

**Test.** `test_protocol.py` and `test_drivers.py` (JDBC, psycopg, asyncpg).

**Cost.** Inside a transaction the error reaches the application, as in PostgreSQL.
