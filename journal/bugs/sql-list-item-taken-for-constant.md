# An item of an `IN` list was taken for a constant

Found by the random statements, once in more than 100,000.

**How it showed.** `n IN (nullif(m, 1), 5)` compared `n` with NULL and 5 in every row. So did a list with `CASE`, or with a column that a subquery computes that way. 0.5.0 has it too.

**Cause.** DataFusion evaluates the list for an empty batch, and takes a scalar result for a constant. For no rows, `CASE` returns its first branch, which can be a literal.

**Fix.** Each item that is not a literal passes through a kernel, whose result is never a scalar.

**Test.** `test_planner.py`: "CASE in a list" and "computed column in a list", which failed before the fix.

**Cost.** Such an item is copied once. Not measured.
