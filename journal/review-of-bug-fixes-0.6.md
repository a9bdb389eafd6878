# A second reading of the tests that the bug fixes changed

A reader, a model that wrote none of the changes, read every existing test, oracle, model and CI script that changed from `f3f047cd` to `66a9c991`. It ran only what this page names, and no SQL test.

## Weaker

| Check | What it lost | Repair |
|---|---|---|
| The simulation's final scans, `0ad93339` | Up to 15 s more while any node transfers a table, not only the scanned one. A planted pause of 16 s passed that check in 9 of 150 seeds. The seeds did not need it: the scans of 181066886 and 180090926 take at most 12.9 s | Done: the limit is 15 s again |
| Its wait for a checkpoint, `0ad93339` | The same, also before a mirror is added. Four seeds passed only by that, after 15.3 to 17.3 s. Nothing shows that those checkpoints must be so slow | Done: 15 s again, and the seeds are [open](bugs/open.md#seeds-that-fail) |
| The timeout of the scans' clients, 5 s | One scan may take the whole 15 s | Kept. The 5 s were no stated limit, and hid a lost request |
| A refused time at cluster version 4, `0ad93339` | After any wrong clock, one start or takeover excused every refusal for the rest of the run. The bug was already a known issue, and now has an expected failure | In part: a takeover excuses nothing, since a follower has dated the fault, and neither does an error whose period has a start. 181077953 and 180030549 still pass. Open: the excuse outlasts the wrong clock and the upgrade |
| `node_that_cannot_read_the_archive_answers_lookups` | It got a third node and a settled leader, so its old case of two nodes no longer ran | Done: it runs both |
| `mirror_that_has_lost_values...` | The test deletes `repair-request` itself, so no test shows that a real primary answers when it cannot repair. Its old scenario is now repaired, and has its own test | Open. With the segments deleted in both buckets and real nodes on both, the mirror continued after 100 s, and its status, `verify` and `promote` named the loss. That is too slow for CI |
| The writer's layer age in the tests of lost values, 600 s to 60, `2cf70df6` | The resumed writer may publish the checkpoint itself, so the test does not show which node saved the value | Kept. The timeouts were the test's error: that writer can get checkpoint duty, and was told to wait ten minutes. The pause and the assertions are the same |

## Changed with the behaviour

| Check | Change |
|---|---|
| `removal_and_promotion_exclude_each_other` | Its 40 runs and their oracles are unchanged, and 40 are added. The floor now counts all 80, so it requires 8 promotions instead of 4, but none among the simultaneous commands |
| `a_damaged_slot_stops_the_node_and_is_named` | It creates the database's id first. A log without an id is now refused earlier, which a new test asserts |
| `copy_that_gives_up_a_segment...` | An increment asserted a bug: it stored markers. It must now fail, and succeed once the segment is back |
| `follower_forwards_large_and_small...`, `checkpoint_takes_the_values...` | Their retries are gone. The first uses a client, which obeys the credit limit. In the second, a failover lets the writer publish, so only a quiet run covers the fetch from a peer |
| The prefix guard's unit test | Its interruption counts from the start of an attempt. The duration is the same |
| The property test of `Entries` | The owned decoder must reject a recovered value |
| The comparison with PostgreSQL | Stricter: it has parameters, and compares the sign of zero outside whole statements. The existing generators and the seed are unchanged. One expected failure became an ordinary case, and a subquery replaced it |
| One wrong clock, the promoted mirror's purge, `restarted_follower_counts...`, the decoders, the models of the commands, `seal_copies_no_marker...`, `each_token_has_its_permissions...` | As strict or stricter. No planted bug or bound was removed |
| `bench onsale --fault random` | The same draws at the default `--fault-count` |
| `.ci/run` | It drops no check. From 16 cores on, `.ci/upgrade` runs beside the other scripts, and it [can fail without free CPU time](bugs/starved-upgrade-refuses-old-clients.md) |

Five expected failures in Rust became ordinary tests with their assertions or more. The one about a lost value's history has a narrower successor.

## New tests

`a_page_with_many_changes_ends_with_its_part` fails with its fix undone.

In one run of CI at `8aba545a`, all four tests that expect a loss beside a paused writer found the value intact. They ran at the same time. That was not traced: 12 repeats with the same binaries passed,
and each of 600 such writes was in a segment. A writer that was resumed from outside would explain it. `pause_writer_of_lost_segment` now asserts that it deletes a segment and that none returns, so no test passes without the loss.

These take over 30 s, because they wait for `SEGMENT_LOSS_TIMEOUT` or its rounds. They use almost no CPU time.

| Test | Seconds |
|---|---|
| `late_copy_of_a_lost_segment_repairs_the_history`, `known_issue_late_copy_..._of_a_sealed_database` | 70, 73 |
| `writer_drops_its_copies_of_a_mirrors_segments_at_a_purge` | 49 |
| `sealed_node_stores_no_segment_in_its_deleted_prefix` | 33 |

Four tests of lost values once failed together because the value survived. The shell that had started that run exited while their writers were stopped, and the kernel sends SIGCONT to such a process group. The times fit, but no signal was logged.
