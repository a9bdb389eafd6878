# `DISTINCT` kept duplicates, and a repeated key shifted the columns

Found by a tester, a model (3.4).

**How it showed.** After a grouped subquery was joined and grouped again, `DISTINCT` returned duplicates and `GROUP BY` dropped a key. With `GROUP BY 1, event`, `HAVING` read the key in place of the aggregate.

**Cause.** DataFusion takes a key of an aggregate's input for unique in its output. Its schema of an aggregate has one column for a repeated key, and its operator two; we had turned off the check that compares them.

**Fix.** Nothing reads the inferred keys in [our own planner](../sql-planner.md). Keys are deduplicated where an aggregate is created, and the check is on.

**Test.** `test_planner.py`: the cases "after a grouped join" and "repeated key" failed on 0.5.0, except that with one key.

**Cost.** A `DISTINCT` of rows that are already distinct is evaluated.
