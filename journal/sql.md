# SQL as a separate binary

**Problem (T15).** Every question of finance or support needed a program. Over 2 million orders a count took 28 s from Python, against PostgreSQL's 0.1 s.

**Decision.** `slotdb-sql`, a client of the nodes on DataFusion 55, in a workspace of its own. Its unoptimized build costs about 14 CPU minutes and its release
build 67, which the database's build should not pay. CI builds it unoptimized, with clippy as the compiler's wrapper, which saves a second pass over DataFusion.

## Columns without a schema

| Option | Why not |
|---|---|
| Infer from the whole table | A full scan before every statement, also before a lookup of one key |
| Cache a schema | It is wrong for a past snapshot, and shows one token's fields to another |
| Mixed types become text | `max(cents)` is then `"9800"` rather than 10000, with no error |
| Fractions become floats | Money is rounded |
| Fold unquoted names to lower case | `eventId` reads the field `eventid`, if both exist |
| **Sample both ends for each statement; the majority's type; an error for every other value** | Chosen. A rare field has no column, and needs `_value->>'name'` |

Two consequences were not obvious:

- Pushdown can hide the error. An index range for `cents = 9800` skips `"9800"`, and so does a node's filter. The ranges therefore include those of the other
  types, and node filters got `keep_other_types` (`test_pushdown_does_not_hide_a_value_of_another_type`).
- An unsampled field is not always an unknown name. In a subquery, SQL resolves it to the outer table's column, and every row matches. Scans look
  for such names, and fail (`test_a_field_that_was_not_sampled_is_never_mistaken`).

## What the libraries would have got wrong

The plan was `datafusion-postgres` and `datafusion-functions-json` with a few hooks. Reading them left only their lower layers: `pgwire`, `arrow-pg` and `datafusion-pg-catalog`.

| Library | Behaviour | Found by | Now |
|---|---|---|---|
| `datafusion-postgres` | No authentication; plain text if the certificate fails to load; one context for all clients; a prepared statement keeps its plan, and so its snapshot | Reading | Own handlers on `pgwire` |
| `pgwire` | Cancels only planning; `Execute` collects all rows first; buffers 1 GiB before login; a non-fatal login error leaves the connection ready for queries | Reading | Own message loop |
| `arrow-pg` | Converts a parameter to its column's type, so `cents = 12.4` finds 12; encodes only 28 digits | Reading | Parameters keep their type; own encoding of decimals |
| `datafusion-pg-catalog` | Its parser replaces some subqueries of the select list with NULL | Reading | Used only for statements on the catalog, which cannot read rows |
| | Object ids belong to one instance, so `\d` showed no columns with an instance for each statement | `test_psql_describes_tables` | One instance for each connection |
| `datafusion-functions-json` | Turns a cast of `->>` into a getter that returns NULL for another type | Known, not tried | Two operators of our own, which read duplicates and numbers as the nodes do |
| DataFusion | `sum`, `+`, `-` and `*` wrap | `test_money_stays_exact` | Wider sums, checked operators |
| | The text `1.54` equals `1.5`, because the text is cast to the literal's scale | `test_text_is_not_rounded_to_compare_it_with_a_number` | An error, or an exact literal |
| | `EXCEPT ALL` drops duplicates; `TABLESAMPLE` is ignored | By hand | Refused |
| `sqlparser` | `a IS DISTINCT FROM b AND c` binds as `(b AND c)` | The random queries | Refused |

The random queries were first compared only with and without pushdown. That finds no bug that both paths share, so PostgreSQL is now the oracle for both.
They cover filters of one table.

## A second comparison with PostgreSQL

A tester (a model) ran about 600 written statements and 6,000 random ones with joins, subqueries, groups and windows, on two small tables.
`sql/tests/test_dialect.py` keeps a case of each difference. The written ones found most; only the random ones found the rows about `CASE`, the scale of `round` and the join's filter.

| Wrong answer | Now |
|---|---|
| `2 / 3.0` was `0.6666`, `19.99::int` was 19, `avg` of integers was a float, and `(row_number() OVER () - 1) / 10` had a fraction | Own division and casts; wider averages; signed ranks |
| `price::int = 3` was planned as `price = 3.00` | The optimizer cannot see into those casts |
| `VALUES`, recursive queries, `lag` and `::numeric` rounded silently; a sum of 39 digits lost its last | Errors |
| `end - start > interval '30 days'` was always false; a date plus 36 hours lost 12; `AT TIME ZONE` returned the instant; `extract` dropped fractions | PostgreSQL's results |
| `NOT IN` under `OR` ignored NULL; correlated aggregates, windows and `OFFSET` gave other rows; `USING` in an outer join returned the NULL side; a subquery's order was dropped | Refused. Correct plans would be a planner of our own |
| `CASE WHEN free THEN 0 ELSE price END * 3` was computed in integers, because our overflow check trusted the type of the first branch; likewise `UNION` | Types are resolved first |
| The scale of `round` changed after planning, so a `CASE` around it returned 6e-17 for 6 | Its type is fixed by a cast |
| Intervals sorted by their months first; `round` of a float, negative array indexes, `::bytea`, `$1` in a replacement, and the epoch of a year differed | PostgreSQL's results |
| Intervals were grouped by their fields; `power` and `stddev` of exact numbers were floats; `ln(0)` was infinite; a `WITH` query with `random()` ran for each use | Errors |
| A filter above a join compared `c.id` with itself instead of `b.id` | DataFusion's physical filter pushdown is off; the logical one remains |

All of these fixes were later replaced by [the allowlist](sql-allowlist.md).
The first wide type had 76 digits, and then had no common type with an operand of a greater scale.
The first bound for `lpad` was a check of its count argument, which the optimizer folded once instead of for each row; the function itself is now wrapped.

With all three read-only guards removed, `test_only_queries_run` fails only on its messages: DataFusion's planner then refuses each write itself.
The reports cast PostgreSQL's `fee` to `numeric(28, 2)`. No fee has more places, so that only makes `psql` print the same trailing zeros, and the comparison stays exact.

Tokens are passed through to the nodes instead of being checked against a copy of the security directory: the server then holds no secret but its TLS key, and has no rule of its own to get wrong.

## Measurements

`sql/harness/benchmark.py`, 2 million orders, all servers on 4 cores of a machine with a load of 40 to 50 on 32 cores. Seconds, with PostgreSQL's in the same run in
parentheses. One run of each version, not alternated, so only large differences mean anything.

| Report | Whole rows from one 0.4.0 node, one timing | Node filters, fields, counts and split ranges, median of 3 | Target |
|---|---|---|---|
| Count | 0.88 (0.05) | 0.08 (0.05) | Half: missed |
| Unindexed search | 2.93 (0.23) | 0.55 (0.15) | Half: missed |
| Indexed sum | 0.20 (0.08) | 0.09 (0.09) | Twice: met |
| Revenue by event and day | 3.23 (3.19) | 1.75 (3.08) | Half: 0.57 |
| Join | 3.71 (3.32) | 2.73 (5.08) | Half: 0.54, and PostgreSQL's time varied by half between the runs |

The gains of the four kinds of pushdown were not measured apart. The search is bound by the nodes, which scan each row's JSON text where `jsonb` has offsets; that is an inference, not a profile.
Not measured: a cold cache on a bucket with latency, and a report's effect on the on-sale. An index is chosen without statistics, so a wide index range will be slower than a scan.

## Filtered scans

A profile of the search showed the node parsing every row's members, about 1,000 ns a row on a busy machine. A row without a backslash can only pass if its text has the quoted name, followed by a value that passes.
So one `memmem` on the stored entry now rules out most rows, for any comparison. Node CPU for a million rows, five timings each, on a machine with a load of about 60:

| Scan | Before, ms | After, ms |
|---|---|---|
| Equality of a string | 806-1,059 | 99-183 |
| Equality of a number, which is still parsed | 737-1,023 | 213-268 |
| A first filter that passes every row | 859-1,237 | 886-1,164 |
| Count: inlined accessors, and no reservation for each row | 90-115 | 71-81 |

The two builds ran minutes apart, so the count's gain is within that noise. Only the first filter is searched for, and a row with any escape is parsed.

The reports after this and [the allowlist](sql-allowlist.md), on 3 cores at a load of 30 to 90, with `slotdb-sql` at `opt-level` 2. Medians of five, alternating with PostgreSQL, whose time is in parentheses:

| Report | PostgreSQL in `C.UTF-8` | In `C`, which the benchmark now uses | Target |
|---|---|---|---|
| Count | 0.13 (0.10) | 0.05 (0.05) | Half: missed |
| Unindexed search | 0.20 (0.30) | 0.14 (0.20) | Half: 0.7 |
| Indexed sum, without included fields | 0.14 (0.11) | 0.12 (0.09) | Twice: met |
| Revenue by event and day | 2.72 (3.32) | 2.55 (3.45) | Half: 0.74 |
| Join | 3.19 (16.83) | 5.81 (7.88) | Half: 0.74 |

The last two had ratios of 0.57 and 0.54 before. The allowlist's row-by-row functions and fewer optimizer rules may be the cause; that was not profiled, and the join's own time varied by a factor of 1.8 between these runs.
A count visits every row's entry. To halve PostgreSQL's time it would have to count whole blocks.

## One pass over a row

The node built a document for each row that it filtered or projected, with several allocations, and `slotdb-sql` parsed the result again with `serde_json`.
Node CPU for one scan of the 2 million orders, through the command, on a machine with a load of about 90. One timing of each, so differences under a quarter mean little:

| Scan | Before, ms | One pass without allocations, ms |
|---|---|---|
| Revenue: a filter and five fields | 3,175 | 1,450 |
| Search | 397 | 330 |

The pass serves up to 16 top-level fields, and finds the end of a string a word at a time. Other selections keep the document, because comparing each member with each name is quadratic.
The search of the text is skipped after a row that passed. Three more changes were not timed apart: `slotdb-sql` borrows its rows and uses the same pass;
the scanner visits the entries of a block that precede every other source without merging them; and a count has a loop of its own. That loop took the count's node CPU from 122 to 98 ms.

| Report, 4 cores, load of about 90 | `slotdb-sql` | PostgreSQL | Target |
|---|---|---|---|
| Count | 0.05 (0.05-0.06) | 0.07 (0.06-0.08) | Half: missed, 0.68-0.86 in four runs |
| Unindexed search | 0.11 (0.10-0.13) | 0.17 (0.15-0.20) | Half: missed, 0.45-0.65 |
| Indexed sum | 0.10 (0.10-0.12) | 0.12 (0.10-0.12) | Twice: met |
| Revenue by event and day | 1.22 (1.08-1.42) | 3.97 (3.78-4.03) | Half: met, 0.20-0.31 |
| Join | 1.96 (1.57-3.68) | 5.12 (4.89-9.03) | Half: met, 0.25-0.38 |

The guess that the row-by-row functions were the cause was wrong: they are about a tenth of the revenue report. About half of a count is the lookup of each block in the index and the cache,
and a statement samples its table before any part starts. Stored row counts for each table would remove the first only where no other run overlaps.
The search is bound by two vector searches of each row, for a backslash and for the name.

`--neighbour reports` at scale 0.3 of the national preset, on an idle machine: hold p99 41.6, 40.7 and 40.5 alone, and 48.7, 42.4 and 43.1 beside it, so the bound of 15 ms is met at that scale.
The neighbour took about five cores of one node. It sends filtered counts over HTTP, not SQL, and higher scales were not run.

## Blocks instead of rows

Profiles of one node, with the orders in one run. A count spent 25% in the loop over rows, and the rest on finding each of its 24,000 blocks. A search spent 73% on its calls for each row:
one search for a backslash, one for the name, and one for the end of the string.

The scanner now gives its visitor each range of a block that needs no merge. A block knows whether all its entries are rows without an expiry, so a count adds the range's length.
A filter searches the range's bytes once for a backslash and once for the name, keeps both results until it has passed them, and compares an expected string in place.
Keys and versions lie between the values, and can only add candidates.

Old and new nodes on one bucket, alternating with PostgreSQL on the same 4 cores. Medians of nine, in ms:

| Report | Node CPU, before | After | Time, before | After | PostgreSQL |
|---|---|---|---|---|---|
| Count | 75 | 57 | 31 | 27 | 54 |
| Search | 331 | 214 | 106 | 73 | 179 |

A wrong guess: that the earlier ratios of 0.7 were the node's alone. At a load of 130, even with nice -19, these two took 40 and 115 ms for the same CPU time, against PostgreSQL's 63 and 211.
With all servers at real-time priority the ranges shrank to a tenth, and the old count was already at 0.57. The table has those runs.

The sample then got the scan's parser in place of `serde_json`, which was not timed by itself. The final ratios are 0.50 for the count, 0.41 for the search, 0.63 for the indexed sum, 0.29 for the revenue and 0.25 for the join.

What remains:

- A count costs 2.4 µs a block, spread over the cache (16%), the copy and comparison of the block's last key (15%), the block's bounds (10%) and the indexes (10%). The scanner finds each next block by key.
  A cursor that kept its table and block number would save all but the first. About 10 ms of CPU in `slotdb-sql`, mostly the sample, come on top.
- A search spends 24% in the pass that first reads the 400 MB, and 28% in the search for the name, which must stop in every row, because a value of another type is an error.
- Where runs of similar size interleave, a range is one row, and neither change gains anything. That case was not timed.

## Real reports beside the on-sale

`sql/harness/beside_onsale.py --preset national --scale 0.3 --duration 8`: one connection runs the five reports in a loop, on the on-sale's own three nodes and `s3-bucket`. Every result equalled PostgreSQL's, and every history passed the checker.
The nodes and `slotdb-sql` were started with 4 cores, which set their thread counts, and then given all 32 of a machine with a load of over 100.

| Priority of all processes | Hold p99 alone, ms | Beside the reports | Reports in a run | Generator lag p99 |
|---|---|---|---|---|
| Nice -19 | 51, 94, 66 | 94, 76, 61 | 19-25 | 1.6-5.5 |
| Real-time | 38.6, 38.6, 37.7, 38.1, 38.3 | 38.7, 41.6, 37.3, 38.9, 38.3 | 30-35 | 0.4-1.3 |

The first row shows only the machine. In the second, the largest rise is 3 ms, against a bound of 15. Cores were to spare, and the caches were warm; higher scales and concurrent reports were not run.
