# Seeds of slow tables and refused times, and checks that were weak

Examined by a developer, a model. Each seed was replayed on its own commit, with only the change of the check.

## Scans and merges of tiny tables

| Seeds | What the trace shows |
|---|---|
| 181066886, 271009186, 180090926 | With tables of 400 bytes and a cache of 8 kB, one scan needs about 500 GETs in sequence, and just over 5 s. The client's timeout was 5 s, so it discarded the answer and started again |
| 400013406, 400087786, 181020026, 180064546 | The checkpoint is behind while the node keeps merging or writing tables. In the first two it is at its limit of 8 runs |

The scans' clients no longer repeat a request after 5 s. One scan may thus take all 15 s of the check, but a lost request now fails it.

The limit of 15 s was also stopped while some node transferred a table for the first time, for at most 15 s more. [A second reader](../review-of-bug-fixes-0.6.md) undid that, so the seeds of the checkpoint are [open](open.md#seeds-that-fail).

400051766 failed with that time too, after 25 s. Its node may run one merge at a time, and reads 45 times a second throughout. The guess that a short merge starves behind an older, long one was wrong: granting memory in order of arrival changed nothing.

## Refused times at cluster version 4

In 181077953, 180030549 and 170033801, a node starts at version 4 while the store's clock or its own is wrong. That version stores no start of such a period, so the node refuses all earlier times too.
The guarantees allow a refusal while the clocks differ, and the known issues list this one. The oracle now excuses it once a node has started at that version after a wrong clock, unless the error names a period with a start. `known_issue_time_before_a_wrong_clock_...` shows it, beside a passing test at version 5.
No fix was tried: after a second restart, as in 181077953, the lease no longer has an accurate reading, and release 0.4.0 could not decode a new field.

## Checks that are strict again

| Check | Before | Now |
|---|---|---|
| An early expiry, or the error of an accepted time, with one wrong clock | 5 s, and 20 s for a wrong rate | The guarantee's 3.1 s plus the slowest start-up probe, and never more than before. The guarantees bound neither a lag nor two wrong clocks, so those keep 5 and 20 s |
| The purge of a promoted mirror | The old primary was killed first | It runs on. Ten seeds take the same CPU time, so no client loops |
| `restarted_follower_counts_its_start_up...` | 120 to 250 ms if the start-up counts, and 210 to 360 if not | 251 to 360 if not |

The seeds 35, 413, 519, 826 and 927 of `overlapping_faults_stall...` now take at most 1.75 s, but only because the random draws have moved. [Its limit](../failover-limits.md#what-remains) still cannot hold on every seed.
