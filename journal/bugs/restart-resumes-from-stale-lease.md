# A restart resumed log time from a stale lease

Found by the `timers` and `samples` testers, both models.

| Script | How it showed |
|---|---|
| `timers/unrecorded_lag_selects_later_writes`, repeated with `samples/probe_clocks` | All GETs and the lease's PUTs failed for 70 s under a leader that was 8% slow. After a restart, a time selected a write that started 4.6 s later |
| `samples/restart_discards_probe_corrections` | The lease's PUTs failed for 80 s under such a leader. It led again after a restart, and a hold ended late by all that its probes had corrected |

**Cause.** Only the lease held a reading of the clocks, although commits and corrections go on without it. The restart counted the whole age of the lease as downtime.

**Fix.** Two parts.
- A leader whose last renewal was incomplete, or whose followers show a lag, also writes each lease to the object `clock-reading`. Nodes, restores and copies use the later of the two.
- If the log runs more than 16 s past the last reading, the highest drift exceeds the skew. The next leader adds that period to `time-lags`, and `restore --time` refuses it before then.

**Tried and failed.** Writing the object only after a failed renewal. An idle leader without GETs does not renew, so the renewal after its one commit was both its first failure and its last.

**Not built.** An empty entry for each correction: it has no wall clock, so the downtime after it cannot be counted. Using `resume-slot`: a deposed leader would lower that record.
Writing the object also while the leader lets its lease expire: a deposed leader without GETs would store an unchecked clock for ever.

**What remains.** If the PUTs of `clock-reading` fail as well, the restart still steps forward by the lag, and holds end that much early
(`known_issue_restart_after_a_slow_leader_without_any_stored_reading_expires_rows_early`). No rule of the starting node is right in both of these runs.
In the first, a slow leader gives its only batch the time T at the real time T + 5 s. In the second, all clocks are right, and the PUT of a batch from T lands at T + 5 s.
All objects and their modification times are equal, but a hold of 60 s must end at T + 65 s in the first and at T + 60 s in the second.
Only holding commits until a reading lands would exclude the first. With both objects failing, an idle leader's corrections are also lost, since it leaves no object.

**Tests.** `restart_after_a_slow_leader_without_any_get_or_lease_renewal_selects_no_later_write` and `restart_of_an_idle_slow_leader_without_the_lease_keeps_its_corrections`, the former expected failures;
`restart_after_a_slow_leader_without_any_stored_reading_selects_no_later_write`, whose faults selected a later write with the first part alone;
`restore_refuses_a_time_while_only_the_clock_reading_shows_a_lag_also_from_a_backup`; `restore_refuses_a_time_long_after_the_last_reading`; `clock_reading_replaces_only_an_earlier_lease`.

**Cost.** One more GET at each start and each copy, beside that of the lease, and three more for a restore to a time. At most one more PUT a second while renewals fail or take over 3 s.
The object has the encoding of a lease, and 0.3.0 does not read it. The second part also refuses times if all clocks were right.
