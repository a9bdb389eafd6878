# The catalog returned NULL for subqueries, and DataFusion's version and types

Found by a tester, a model (3.7).

**How it showed.** A correlated subquery in the select list of a statement on `information_schema` was NULL. `version()` named DataFusion, so SQLAlchemy could not connect, and `information_schema.columns` had Arrow's types and counted from 0. The library also reported every privilege as granted, every size as 0, and a second database.

**Cause.** Those statements went through a compatibility parser that replaces whatever DataFusion cannot plan, and then through all of its rules, without our binder.

**Fix.** The catalog is a set of views over the snapshot, bound like any other table, and what it does not know is an error. Of the library only its export of `pg_type` and the like remains. A query with unsupported forms is replaced only if its `FROM` proves it empty, which psql's `\d` needs for policies and publications. Fixing only the reported values was rejected, because the catalog would have kept 3.3 to 3.6.

A wrong guess was that the version alone stopped SQLAlchemy: with psycopg 3 it also sets and releases a savepoint.

**Test.** `test_catalog.py` compares every column of the views with PostgreSQL's; 23 of its first 35 cases failed on 0.5.0.

**Cost.** Tables such as `pg_proc`, `pg_roles` and `pg_settings`, arrays, and functions such as `has_table_privilege` and `quote_ident` are refused. Of 17 commands of psql and 13 metadata calls of JDBC, those that worked still do. SQLAlchemy's reflection of columns is refused.
