# The order of a subquery was lost

Found by a tester, a model, after the new planner had landed.

**How it showed.** `string_agg`, `row_number() OVER ()` and an outer `LIMIT` over a subquery with `ORDER BY ... LIMIT 19000` or `DISTINCT ON` saw the rows in another order. SQL does not define it, but PostgreSQL keeps it.

**Cause.** The operators above the subquery run in parallel. Tests with one batch of rows kept the order by chance.

**Fix.** A subquery passes its sort keys on as hidden columns. A query that reads only that subquery uses them wherever it has no order of its own. A join or a set operation ends that.

**Test.** `test_planner.py`, the cases with "sorted rows" and "DISTINCT ON", which failed before the fix.

**Cost.** The rows can be sorted twice. Of rows that tie in an outer `DISTINCT ON`, we take the first, whereas the sort of PostgreSQL is not stable.
