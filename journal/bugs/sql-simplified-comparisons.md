# Two comparisons of one column gave wrong rows

Found by a model, in the source of `push_down_filter`, and by the generator of structures.

**How it showed.** `n = 1 AND 1 = n` had no rows, `n >= 1 AND 1 < n` included 1, and `n > NULL AND n > 0` had rows.

**Cause.** The rule keeps the strictest of a column's comparisons with constants. It overlooks the side of the constant, and orders NULL below every value. We had turned off the simplifier, and believed that no other rule simplifies.

**Fix.** The rule is off; [our own rewrite](../sql-planner.md) drops only exact duplicates of a term.

**Test.** `test_planner.py`: "mirrored equality", "mirrored bound" and "NULL bound" failed on 0.5.0.

**Cost.** None.
