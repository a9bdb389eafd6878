# The manual of 0.5.0 contradicted itself in 17 places, and had weakened 25 promises (6.10)

Found by the model that listed the promises of release 0.5.0 and compared them with those of 0.4.0. There is no script. Each was checked by reading the present manual, code and tests.
Several promises had only been lost when [the manual was shortened](../shorter-manual.md).

## Contradictions

| Subject | Result |
|---|---|
| Subscriptions after a promotion; an insert of a cut-off node of 0.3.0; a node without the leader in mode `sync`; losses in mode `automatic`; a client that follows a promotion; the token of the first subscription; who needs bucket credentials; an expiry in Rust's `watch`; 60,000 or 65,000 keys | Corrected in `d80ead4c9` |
| An old primary that keeps selling | [Fixed](old-primary-sells-after-promotion.md). The known issues now start with the losses that remain |
| A `stale` read and purged values | [Fixed](stale-read-skips-purge-and-token-checks.md), and stated |
| The mirror's lag; values on route `direct`; built clients of older releases; timers and expiry | The pages agree |
| A time and an insert of 0.3.0 | The guarantee still lacked the exception, and linked to a heading that was gone. Corrected |
| A paused node and purged values | The page on backups still lacked the hidden pause. Corrected |

## Restored

| Promise | Test |
|---|---|
| A backward step makes rows late by at most the step plus the clocks' errors | `restarts_after_a_backward_step_of_the_store_clock_miss_that_step_once` |
| A node without the bucket bounds its memory | `follower_without_the_store_bounds_its_memory_and_catches_up_afterwards` |
| Either the lease or `resume-slot` shows a lost end of the log, to nodes and commands | `either_record_shows_that_the_last_slot_is_missing`, which runs `verify`; the others share its function |
| `verify` names an undecodable lease or `resume-slot` | The same |
| An undecodable inbox object fails only resolves of possible stored inserts, and by name | `undecodable_object_is_read_again_and_then_named`, `undecodable_inbox_object_stops_no_resolve_without_a_direct_table` |
| A late PUT only postpones erasure. The rate stays at 60,000 for each checkpoint, the lower of the two figures that 0.4.0 gave | `an_orphan_table_of_the_next_generation_is_collected` |
| Watches and resent writes, like reads, serve no purged history | `live_watch_ends_before_a_drop_and_before_batches_that_a_purge_may_have_erased`, `node_that_may_have_missed_a_purge_repeats_no_results_or_row_from_memory` |
| A rejection keeps its row for a wait of up to 500 ms | None; it is `MAX_SNAPSHOT_WAIT`. The page now also names an unreadable row and full HTTP buffers |
| A new writer id after 262,144 verdicts; only resolves of unused ids reach the limit | `stuck_request_retires_its_writer_id_before_the_record_reaches_the_limit` |
| An invalid value is refused with its path and type | `encoding_refuses_a_float_that_is_not_finite`, `test_values_without_a_json_form_are_refused` |

## Restored in part

| Promise of 0.4.0 | Now | Why not whole |
|---|---|---|
| Log time has the real rate with one wrong clock | Late by at most the drift: `single_node_with_a_slow_clock_expires_rows_late` | A slow machine and a fast store give the same readings. 0.4.0 had this as a known issue |
| Only times from a lag's start until 200 s after it are invalid | Earlier and later times stay valid: `time_before_a_wrong_clock_is_accepted_after_a_restart` | Times are also refused while log time is ahead, or while two clocks disagree, since they could select the wrong writes |

## Still weaker

| Promise of 0.4.0 | Reason | Change that would restore it |
|---|---|---|
| Skew of 2 s moves an expiry by at most 2 s | With one machine, the store's `Date` is the only other clock, and has whole seconds. [The model](../clock-record.md#results) shows 2.3 s | None known |
| The store's clock is read to 1 s plus at most 3 s | A `Date` can be from any moment of its request | Waiting for a faster request, which would stop writes on a slow store |
| A time is right to within 3 s | It follows from the two rows above | As there |
| The cluster serves while one node reaches the bucket | It holds without a mirror. Mode `sync`, a maximum lag and the witness exist to stop a node that cannot tell whether it was replaced | None |
| A verdict is final | It holds without a mirror, and in mode `sync`. An asynchronous mirror lacks its lag, and `--accept-loss` says so | None |
| Damage has no case that fails the reads of single rows | 0.4.0 had no segments. A lost one [no longer stops checkpoints](lost-segment-stops-everything.md), but its values have no other copy | A second stored copy of each segment |
| The erasure bound has no exception for names of dropped tables and paths in verdicts | A stored verdict must repeat its reason. `purge` erases both | Removing that text when the history expires, as a purge does |
| A purge has no exception | Nodes of 0.4.0 cannot perform it, and a removed mirror or an old primary is another database. [A hidden pause](hidden-pause-serves-stale-reads.md) is now covered for clients with a clock | For the caches of a mirror's nodes: waiting for those nodes too |
| A store needs only create-only PUT and `If-Match` | Without [an enforced checksum](upload-without-checksum.md), a damaged upload was acknowledged | None |
| The figures on separate machines, and no limits on keys or overload | They are measurements at a higher load than 0.4.0 was given | The section Load of the known issues |
| Every known issue has a test | A seed replays only on its own commit, and the cases of load need a whole machine | Tracing the seeds in [the open bugs](open.md) |
| An incremental backup reads the whole backup back | The cost of each run grew with the backup (`c52a33514`). A run finds a missing older object, but not a damaged one | Reading everything again, as `verify` does |
