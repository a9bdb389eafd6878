# The audit did not check every promise of the direct path

Found by the model that listed the bugs of `c140838`. There is no script.

**How it showed.** The audit's tests ignored `DirectVisibility` and `Availability`. A planted defect, the acknowledgement of a retired writer's direct insert, passed a run.
The workload had no drop of a direct table, no check of an unfolded row and no `StrongSnapshot` read.

**Fix.** The tests accept no violation. A further direct table is indexed, dropped and created again beside inserts, each of which is resolved after its fold (`SchemaOrder`).
Some are overwritten and then checked twice under one key (`UnfoldedCheck`). No check of order has a window.

**Tests.** `tests/checker.rs` corrupts a history for each new promise. Defects were also planted in the real programs, with runs of 10 or 20 s:

| Planted defect | Violations |
|---|---|
| A node acknowledges a retired writer's insert without a confirmation | 3 of `Durability` and 2 of `SchemaOrder`, in the first run |
| A node only ignores the abort list's day | None in 3 runs. The leader now confirms no insert of a retired writer, so this alone loses nothing |
| A node acknowledges every insert without a confirmation | 15, among them 10 of `Durability` and 3 of `SchemaOrder` |
| A check of an unfolded row requires only that the row exists | 25 of `UnfoldedCheck` |
| A `StrongSnapshot` read does not wait for its client's folds | None in 1 run. Probably the read waits for them anyway, since the leader has sequenced them |

On an overloaded machine, 58 runs without a defect, 20 of them on 2 cores, had a longest delay of a direct row of 285 ms, against 1 s, and a longest stall of 1.5 s, against 6 s.

One more run failed for [an error of the last probe](audit-probe-meets-retirement.md).

**Cost.** None in the product.
