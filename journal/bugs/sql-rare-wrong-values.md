# Four rare forms had other values than in PostgreSQL

Found by a tester, a model.

| Form | Cause | Fix |
|---|---|---|
| `d IN ('2027-01-07 12:00', ts)` | All items got one type. PostgreSQL unifies only those without columns | One list for those, and one for each type of the others |
| `NOT EXISTS (...) IS NOT NULL` | sqlparser reads `NOT EXISTS (...)` as one operand | The dialect parses it as any other `NOT` |
| `typtype = 'base'` | A `"char"` is text here, and PostgreSQL truncates the literal to `b` | A longer literal or parameter is refused. PostgreSQL does not truncate a declared text, which we cannot tell from a literal |
| `round(-0.2::float8)` was 0, not -0 | Every result lost the sign of zero, since Arrow orders -0 before 0. pgwire also prints -0 as `0` | Only comparisons, sorts and partitions remove the sign. Floats are sent as PostgreSQL's text |

**Test.** `test_dialect.py`, `test_catalog.py`, and the generator of `test_parameters.py`. The comparison with PostgreSQL had missed the sign, since Python's `-0.0 == 0.0`; `test_functions.py` now compares it.

**Cost.** A comparison of floats has one more kernel for each operand. Its time was not measured.
