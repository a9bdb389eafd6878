# Two series shared a result, two `string_agg` an order, and a sort read the wrong column

Found by a tester, a model (3.6).

**How it showed.** Of two subqueries over different `generate_series`, the second returned the value of the first. Two `string_agg(DISTINCT ...)` with opposite orders had one. `ORDER BY -id` after `USING (id)` sorted by the output column. `max(cents / seats) FILTER (WHERE seats > 0)` divided by zero.

**Cause.** DataFusion compares two scans without their source, reverses an aggregate to share a sort although the accumulator for `DISTINCT` ignores that, looks a name up among the outputs first, and evaluates the arguments of a grouped aggregate before its filter.

**Fix.** Unique column names make two subqueries differ. Each `string_agg` sorts its own values. Names follow PostgreSQL's rules. `FILTER` becomes a `CASE` around the argument. `AND` and `OR` had the same eager evaluation, so in `WHERE`, `ON`, `HAVING`, `FILTER` and `WHEN` they now evaluate an operand that can fail only for the undecided rows.

**Test.** `test_planner.py`, whose cases failed before the fix.

**Cost.** Not measured. Still open, with a test: as a value of the select list, `n <> 0 AND 10 / n > 1` can fail with a division by zero, and `CASE` does not keep a subquery, or its key, from being evaluated.
