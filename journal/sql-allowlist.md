# An allowlist for SQL

**Problem.** After about 30 kinds of wrong answer had been patched one by one ([the first attempt](sql.md)), each new class of query still found more:
`round(7) / 2`, float overflow, regular expressions, `bytea::text`, the digits of quotients. The reference listed them as differences.

**Decision.** DataFusion keeps only scans, joins, groups, windows, sorts and comparisons of equal types. Everything else is ours, and is refused unless it is listed.

| Option | Why not |
|---|---|
| More patches | The rate of finds did not fall |
| An allowlist of DataFusion's functions by name | The differences are in the types. `sum(CASE ... THEN 1 END) / 7` is an integer division only if the literal is `integer` and not `bigint` |
| A `numeric` with its own scale in each value, as bytes | Groups and joins would tell 2.5 from 2.50, and sums would need accumulators of our own |
| **A table of 168 signatures, PostgreSQL's rules for choosing among them, and values computed row by row** | Chosen. One line for each signature, and the tests read the table |

- The syntax pass turns every function, operator and cast into one untyped call, so DataFusion's planner coerces nothing. The binder then types the plan.
- A quotient's digits depend on the scales of its operands. Nested numeric calls form one kernel, so a value keeps its scale inside an expression. A column only knows whether its scale is fixed;
  if not, a quotient may be known only to a bound, and then only `round` accepts it. `avg` is `sum / count`, as in PostgreSQL.
- Lost: arrays, `power`, logarithms, `stddev`, sums of floats, recursive queries, `LATERAL`, `random`.

## What the tests found

The test of each signature on edge values found one wrong answer, in a library: `arrow-pg` encodes a NULL interval as a value. All the others were in DataFusion's optimizers.

| Wrong answer | Found by | Now |
|---|---|---|
| `HAVING` without a column was pushed below an aggregate, which made a row of the empty input | Random statements, at once | No filter passes such an aggregate |
| A running `min` was taken for sorted, although it starts with NULLs | 1 of 2,400 random statements | The aggregate's order is hidden |
| A correlated `EXISTS` with `LIMIT` and a condition only on the outer row | 1 of 2,400 | Both are refused; which was the cause is not known |
| `b.k = 1` made `b.k` constant even above an outer join or a rollup, so `ORDER BY b.k` did not sort | A tester (a model), by hand. The generator rarely compared a sort key with a constant | An operator between all others hides constants and equalities |
| A `WITH` query with `LIMIT` gave other rows in each use | The tester | Refused |
| An outer `ORDER BY` was merged with an inner `LIMIT 3 OFFSET 2`, which then returned one row | 20 of 10,000 | That operator also hides orders |

Wrong guesses:

- That the functions were the risk. Optimizer rules were, so both optimizers are allowlists now: 9 logical rules of 25, and 5 of DataFusion's physical ones.
- That 400 statements were enough to call it done. The last bug needs a particular pair of sorts, and had appeared in none of the short runs. Run `SQL_TEST_SCALE=25` after a change of DataFusion.
- That hiding constants had also fixed the lost rows, because 2,400 statements passed. Reading the sort pushdown showed the cause.

## Memory

Text is stored as views, so a constant or a joined row costs 16 bytes a row. A kernel's result holds a reservation for as long as its buffer lives, and the operator between the others
counts what a copy would take. Of 15 queries that repeat 200 kB in 8,192 rows, two still took 2.1 GB: window functions copy their value into each row. Their values are limited to 1 KiB.
DataFusion does not count the rows that a window buffers; that remains.
