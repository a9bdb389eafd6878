# The promises of 0.5.0, checked on real processes

## Problem

No independent test had used these: Python and Node.js clients across a promotion, holds beside a flood of orders, a growing cluster, and `query_rows`.
The core was also changing, from `1097a9c7` to the final code, `b056a0d7`. A model that wrote none of the code did this check. Its scripts are not in the repository.

## Method

A new recorder runs two Python and two Node.js clients beside `slotdb bench worker --preset national`. Everything shared 4 cores of a busy machine,
which allowed scales of 0.005 to 0.05. So the runs judge answers, and say nothing about latency at the peak.

Every write has an idempotency key. Afterwards all nodes are killed, and one recovers from the bucket alone and looks each key up. A checker that shares no code
with the product decides every transaction again in the order of the verdicts. It takes only log times and the positions of expiries from the database.
Each of nine corruptions of a good record was reported. `slotdb bench check` checked the national load in the runs without a promotion, which its workers cannot follow.

| Promise | Check |
|---|---|
| An acknowledged write is logged once, with one verdict. A refused one is never applied | Each answer equals the key's verdict after the recovery, and the log has no other write |
| One order, and no seat with two holders | The model's verdicts, counters and changes, with TTLs, field checks and a unique index |
| `strong` and `local` reads, views, and a client's own writes | Rows, versions and expiries at the read's position, and that position against real time |
| Watches | Snapshots, previous rows and coalesced change sets, without a gap or a repeat |
| Segments | Values of up to 530 kB, and in five runs every value in a segment, beside faults of `segments/` in either region |
| Schemas | One is set and removed all the time. No write that starts after it is set, and ends before its removal, commits a row that does not fit |
| Subscriptions | Two consumers compete, and count each change exactly once |
| Membership and drain | Clients with three addresses continue while 11 nodes are added and the first ones are drained and stopped |
| A synchronous or automatic mirror | All of the above across a promotion, of a primary that was killed, paused or running |
| `query_rows` | The national load reads its seat maps with it |
| Overload | 3,000 senders flood orders of 50 kB through the client that sends the holds. Each refused order is absent, and each acknowledged one present |
| Erasure | After a purge, no object of either region has a deleted value whose segment PUTs had failed or landed late |
| Filters and counts | 1,440 random queries against a model, over escapes, expiries, and keys that resemble JSON |

The faults were kills of one or all nodes, pauses, drains, transfers of the leadership, eight kinds of store fault, changes of the mirror's mode, and outages of the mirror or of its nodes.
The checks of the earlier promises, such as clocks, direct inserts and outages, are those of the [audit and the second checker](independent-check.md).

## Results

| Instrument | Extent | Result |
|---|---|---|
| The new recorder | 13 runs with 3 to 10 nodes, two of them on the final code: 155 faults, 7 promotions, 137,000 writes, 114,000 reads and 147,000 change sets | No violation |
| The national load beside it | 6 runs, one on the final code: 335,000 holds, 646,000 orders and 543,000 reads | No violation |
| The second checker, with new seeds | 6 runs with 232,000 operations, one on the final code, and 16 rounds of lasting faults | No violation, after the correction below |
| `slotdb-audit` | One run with TLS and a purge, and one with segments and an automatic mirror | No violation |
| The scripts of earlier bugs | All 156 on `1097a9c7`, and all but the five of `stress/` on `466748a3` | The second and third finding. Two [no longer test their promise](review-of-test-changes-0.5.md#reproduction-scripts-that-no-longer-test-their-promise) |
| Formats 1 to 4 | Each release's own binary wrote 9,000 rows, two indexes and a backup, and was killed | The database and its restored backup are equal to it, before and after the cluster version rises |
| An upgrade from 0.4.0 with a rollback | 1.7 million entries | No violation or failed request |
| A clean checkout | The demo; the command, and the Rust and Python clients from a git URL; the Node.js package from its tarball | All work |
| Import | 114 variants of a CSV and a JSON Lines file | No silent misreading |

| Finding | Evidence | State |
|---|---|---|
| After a promotion without loss, a client failed every request as `sealed` while the promoted nodes restarted | Found by reading how a round of handshakes ends, then in 6 of 6 restarts beside a running node of the old primary | Fixed in `8470ee9a` |
| After an outage of checkpoints had filled both the state and the segments, a restarted node needed 5,145 MiB, so under the documented 4 GiB it never published a checkpoint | 5 of 5 starts. The state alone needs 2,909 MiB, and 2,600 with 0.4.0 | The first fix left 4,497 MiB. **Marginal** with `27d6c6db`: one start passed 4,096 MiB, and the next recovered with 3,373 |
| While one of three nodes is killed every 1.5 s, a zonal bucket keeps slots for 70 to 81 s. The manual said under a minute | 4 of 4 runs; 0.4.0 had 58 s in one | **Open,** and not traced. It costs only storage, and the manual now says so |

Beside the flood, with the leader killed, the p99 of holds was 0.3 to 0.6 s and that of orders 4 to 5 s. One run of the first rate limits ended about 1,100 orders with an unknown outcome.
One run after `524fd90f` had none, like two runs before those limits.

## Wrong tests and wrong guesses

- Two scripts of `stress/` no longer reached their limit, since large values now wait in segments and not in the state. One now fills both, which gave the second finding.
  The other waits for the checkpoint, because its small probe write commits at once.
- One script paused a client's only node, and the client now learns another. It turns discovery off. Another's proxy read `/proc/net/tcp`, which took 0.3 s beside a benchmark.
- The second checker reported two verdicts that differ from the log. Both were resolved ids with an idempotency key, which give the key's verdict, as documented. It now compares them with that.
- A pinned client was expected to stay on a mirror's node through a promotion with loss, and a restored mirror to accept the primary's id. The code prevents both.

## A second reading of the changed tests

No check of a verdict, a read or durability became weaker. The oracle is stricter about short pages, and now follows the mirror's segments.

| Change | Judgement |
|---|---|
| `restarted_follower_counts_its_start_up_unless_the_holder_of_the_lease_runs` | **Possibly weaker.** Its two cases had disjoint ranges, and now share 210 to 250 ms |
| The simulation kills the old primary before it waits for a promoted mirror's purge | **Slightly weaker.** That wait no longer runs beside the old primary's nodes |
| The other ranges of `elections.rs` | Earlier, for the shorter lease rule. A new test keeps the old wait after a fence |
| `no_chunk_is_loaded_whole_unless_the_owners_have_room_for_all_tables`, the placement of flushes, and the leader's share of clients | Replaced with their behaviour. Each successor has bounds for the new rule |
| The expected failure of a restore by time | Replaced by a refusal and its control |

## Not covered

Scales above 0.05, separate machines, an asynchronous promotion with the Python or Node.js client, TLS with those clients, and the read permits beyond a reading of their code.
