# Some statements passed the timeout or the memory limit

Found by a tester, a model. The figures are of a debug build, from one run each on a busy machine.

| Statement | Before | Cause | Fix | After |
|---|---|---|---|---|
| 8,000 `VALUES` in a `UNION` | The stack overflowed, which aborted the server | Only `SELECT` counted as a table | Every operand counts | Refused at once |
| A window with 400 keys; `ROLLUP` with 20,000 | Over 30 s with a timeout of 2 s | DataFusion plans them without a checkpoint, in cubic and quadratic time | PostgreSQL's 1,664 bounds every list; a window has 32 keys and a rollup 64 | Refused in 0.2 s |
| `DISTINCT ON` with 200 columns, sorted by 4 kB of text | 1.9 to 2.7 GB at a limit of 256 MiB | Each column's `first_value` copied the sort key | One `min` of the keys and the values in Arrow's row format | It succeeds in 200 MiB |
| Many `string_agg` of one text | 1.8 GB at that limit | All aggregates take a batch before memory is checked | Batches are split, so that they copy at most 4 MiB from one | It fails within the tests' cap |
| An ordered `string_agg` in 50,000 groups | Failed at 2,048 MiB | DataFusion keeps arrays and scalars for each group | One buffer for each group | It succeeds in 180 MiB |
| A suspended portal | It computed without end | Workers ran on between two `Execute` messages, where no timeout runs | They pause at their next checkpoint | Idle |

One bound on the number of tokens would not do: 400 keys of a window are fewer than those of an ordinary `IN` list.
A bound of 64 keys for each window was not enough either: 400 functions over 31 keys ran for over 20 s. So the keys of all window functions count together.
Nor was 1,664 for every list: in a build with `opt-level = 1`, a subquery with 1,660 sort keys ran for over 20 s, and 1,600 windows took 1.5 GB at a limit of 256 MiB. Each now has a limit of 128.
The rewrite of `DISTINCT ON` runs after unused columns are dropped; in the binder it would have read them all.

**Test.** `test_a_huge_statement_is_refused` in `test_server.py`, and four tests in `test_limits.py`.

**Cost.** The new limits. A portal computes nothing ahead while its client reads a page.
