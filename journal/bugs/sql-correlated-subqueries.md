# Correlated subqueries confused columns, and lost a total or a limit

Found by a tester, a model (3.3).

**How it showed.** With `e.id = t.event AND s.id = t.seat` in a subquery, both conditions applied to one `id`. A correlated `ROLLUP` had no total for an outer row without a match. `EXISTS` ignored the `LIMIT` of a table that followed a correlated one.

**Cause.** DataFusion's decorrelation renames the correlated columns by their bare names, adds keys to any aggregate, and drops every limit once it has seen a correlated condition.

**Fix.** [Our own planner](../sql-planner.md) gives each column a unique name, and moves a condition only through listed nodes. A correlated `ROLLUP` is refused.

**Test.** `test_planner.py`, whose cases failed on 0.5.0, and `test_random_structures.py`.

**Cost.** A correlated `ROLLUP` is refused even where every outer row has a match.
