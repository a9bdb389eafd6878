# Our own planner for SQL

**Problem.** With [the allowlist](sql-allowlist.md), every function had PostgreSQL's value, but a tester (a model) still found ten wrong results in an hour, all in planning (3.3 to 3.6).
Reading the nine enabled logical rules and DataFusion's SQL planner showed more, for each of which 0.5.0 differs from PostgreSQL:

| Statement | Cause |
|---|---|
| `n = 1 AND 1 = n` has no rows; `n >= 1 AND 1 < n` includes 1; `n > NULL AND n > 0` has rows | `push_down_filter` calls a simplifier of its own |
| In a subquery, the merged column of `USING` is the outer query's column | A name that is ambiguous in one scope is looked up in the next |
| `GROUP BY ROLLUP (1)` groups by the constant | Positions are resolved only at the top |
| `(SELECT ... LIMIT 3) ORDER BY id DESC` limits first | PostgreSQL reads it as one query |
| A running sum after a grouped join ignores peers | The planner takes a `ROWS` frame if it believes the key unique |

Three causes cover nearly all of them: columns are found by name, keys are inferred to be unique that are not, and a rewrite lists the cases that it rejects instead of those that it can prove.

**Decision.** The binder builds the plan from the syntax, and DataFusion only runs it.

| Option | Why not |
|---|---|
| A guard for each find | That was the last round's method. The inferred keys are recomputed by every constructor of a node, and the SQL planner reads them before any guard can run. Not built |
| Turning the rules off | Without them a join is a cross product, and no subquery runs. Not built |
| Renaming the columns after DataFusion's SQL planner | It ends the confusion in the rules, but the names are already resolved wrongly by then. Not built |
| **PostgreSQL's rules for names, one unique name for each column, and rewrites that admit only listed nodes** | Chosen |

- A filter moves below a node if the node's input has its columns. With unique names that test needs no renaming, except at a projection.
- A join has one rule for NULL, so `IS NOT DISTINCT FROM` gives keys only where no `=` does.
- A correlated subquery gives up its conditions through filters, projections, inner joins and grouped aggregates. An aggregate's value is computed above the join, so `CASE` still guards it.
- Nothing reads DataFusion's inferred keys.
- A `WITH` query is bound for each use, so the expanded tables are counted.

## What still runs of DataFusion's rules

| Rule | Read for | Guard |
|---|---|---|
| `TypeCoercion` | Conversions of operands | All have one type already. It failed on `RANGE` over `bytea`, which gets a constant first key |
| `eliminate_limit`, `push_down_limit` | Upstream once lost an `OFFSET`, and pushed a limit through a full join | Both are fixed in the source. They look at no column |
| `JoinSelection` | Swapping the anti join of `NOT IN` | It does not. `BoundaryExec` hides the statistics, so it swaps nothing |
| `EnsureRequirements` | Upstream reports lost limits when it runs twice, or after the physical limit pushdown | It runs once, and that rule is off. `BoundaryExec` stops a sort from moving down. Only its entry point and its sort pushdown were read |
| `OutputRequirements` | Losing the top sort | Only projections and limits are above that sort |
| `EnsureCooperative`, `SanityCheckPlan` | Not read | The first only wraps operators, and the second only checks |

Upstream also reports wrong rows from a nested loop join that spills, which needs the temporary files that are off, and stale values in sliding windows.
94 combinations of frames and partitions equalled PostgreSQL's, also in a build with batches of two rows.

The check of an aggregate's input schema is on again. It failed once: DataFusion's logical and physical expressions disagree on whether `IS NOT FALSE` can be NULL. Computed columns are now declared nullable.

## The generator

The old generator gave every table a new alias and every output a new name, so it could not find a confusion of names. The second one draws both from a few, and has no expression that can fail,
so any error but a refusal is a difference. On 0.5.0:

| Generator | Finds |
|---|---|
| Independent draws | 20 or so wrong results in 6,000 statements: repeated keys, null-safe joins, series, the simplifier. One in six failed with another error than a refusal, `FILTER` among them |
| Each statement makes a set of features likely and the others rare | Also columns of one name and correlated rollups (18 and 12 wrong results in their sets, of 5,700 statements), the sort after `USING`, and `string_agg` |
| A chain of grouped joins | The inferred keys. Raising the probabilities of groups and joins had given statements of 1,600 bytes that mostly failed for other reasons |
| 40,000 statements, of which the 241 with a correlated table before a limited one were run | The lost `LIMIT`, once. The sample of CI is unlikely to find this one again, so `test_planner.py` has each case |

## Runs of both generators

On the last change of the planner, 53,333 new statements ran beside PostgreSQL 15, in a debug build on 2 to 4 cores. That is short of the 200,000 that were the aim, because each fix restarted the count.

| Outcome | Statements |
|---|---|
| Equal | 46,404 |
| Refused by name | 4,727 |
| Both failed | 1,680 |
| Only PostgreSQL failed, on a value or with a refusal | 328 |
| Only we failed, on a value or a limit. All are from the generator with functions that can fail, and they were not traced one by one | 176 |
| Different. All have `ROLLUP`, and all equal PostgreSQL 18.6 | 18 |

PostgreSQL 15 drops a sort or `DISTINCT ON` key of a rollup that `WHERE` equates with a constant. So a long run of `test_random_structures.py` beside it reports such a difference every few thousand statements.

About 194,000 more ran on five earlier builds. They found [one wrong result](bugs/sql-list-item-taken-for-constant.md), and one statement where PostgreSQL 15 and 18 fold a `CASE` into another key of a rollup and then sort by that one.
A tester (a model) who read the new code found three more kinds, none of which the generators can produce:
[the order of a subquery](bugs/sql-subquery-order-lost.md), [unsampled fields](bugs/sql-alias-hides-unsampled-field.md) and [the spelling of keys](bugs/sql-rollup-key-spelling.md). Reading still finds more than drawing does.

## Runs of the three generators

After the fixes of [parameters](bugs/sql-parameter-types.md) and [rare forms](bugs/sql-rare-wrong-values.md), 224,982 statements of new seeds ran on two builds: two fifths from each generator above, and one fifth from that of `test_parameters.py`.
The second build has the last change of a result. Only an error message and the limits of sort keys and windows changed after it.

| Outcome | Debug build, PostgreSQL 15 | Second build, `opt-level = 1`, PostgreSQL 18.6 |
|---|---|---|
| Equal | 28,846 | 167,647 |
| Refused by name | 2,819 | 16,119 |
| Both failed | 1,016 | 5,934 |
| Only PostgreSQL failed, on a value or with a refusal | 222 | 1,080 |
| Only we failed, on a value or a limit | 145 | 1,144 |
| Different | 9 | 1 |
| All | 33,057 | 191,925 |

- The differences of the first run all have `ROLLUP`, and all equal PostgreSQL 18.6.
- That of the second is PostgreSQL's inconsistency. With `s = (SELECT count(*) FROM a WHERE d.id = NULL)`, `SELECT s, s FROM d GROUP BY ROLLUP (s)` has the total `(NULL, 0)` there, and both are NULL here.
- Nine of our failures in the first run were read. One is a negative scale of `numeric`, which is not supported. The others evaluate a value that PostgreSQL skips. 189 failures of the second run are the new limit of 32 keys in a window.

## Cost

The five reports have the same scans, pushed filters, joins, aggregates and partitioning as before. Each scan has a projection that renames, and the last projection is above the sort instead of below it.
In a debug build, in one run each, large statements took no longer: a join of 41 tables 0.24 s against 0.47, and 400 sums 0.32 s against 1.04.
A correlated subquery without an aggregate, which was refused, holds the outer rows in a window.
The planner is code that we now maintain.
