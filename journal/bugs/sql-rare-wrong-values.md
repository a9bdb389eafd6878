# Four rare forms had other values than in PostgreSQL

Found by a tester, a model.

| Form | Cause | Fix |
|---|---|---|
| `d IN ('2027-01-07 12:00', ts)` | All items got one type. PostgreSQL unifies only those without columns | One list for those, and one for each type of the others |
| `NOT EXISTS (...) IS NOT NULL` | sqlparser reads `NOT EXISTS (...)` as one operand | The dialect parses it as any other `NOT` |
| `typtype = 'base'` | A `"char"` is text here, and PostgreSQL truncates the literal to `b` | A longer literal or parameter is refused. PostgreSQL does not truncate a declared text, which we cannot tell from a literal. The columns are followed by name, so a set operation or a list of column names is refused with one |
| `round(-0.2::float8)` was 0, not -0 | Every result lost the sign of zero, since Arrow orders -0 before 0. pgwire also prints -0 as `0` | Only comparisons, sorts and partitions remove the sign. DataFusion also returns the group key -0 as 0, so it is taken from a row of the group; `greatest` and `least` return their first zero. Floats are sent as PostgreSQL's text |

**Test.** `test_dialect.py`, `test_catalog.py`, and the generator of `test_parameters.py`. The comparison with PostgreSQL had missed the sign, since Python's `-0.0 == 0.0`; `test_functions.py` now compares it.

**Cost.** A comparison of floats has one more kernel for each operand. A float key has one more aggregate. Their time was not measured.
If a group has both zeros, its key, `min` and `max` can be either; in PostgreSQL they depend on the order of the rows.

**Regressions of these fixes**, found by a second tester, a model. The first two have tests in `test_planner.py`, and the third an expected failure.

| How it showed | Cause | Fix |
|---|---|---|
| A float equality in each branch of `OR` was no join key, and `10 / f > 1 AND f > 0` failed | `normalize_zero` counted as a call that can fail | It does not |
| Six nested `greatest` or `least` of floats were refused as too large | Each operand was written four times | `FloatExtreme` reads each once |
| `min(g)::int IN ('3000000000', count(*))` overflows | `count(*)` is a column when the list is bound, but has none in PostgreSQL | None |
