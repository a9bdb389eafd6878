# After a slow leader without its lease, a time selected later writes

Found by the `timers` tester, a model. Script: `timers/unrecorded_lag_selects_later_writes`. The script was lost before the fix, and was not rerun.

**How it showed.** A leader was 8% slow, and could not write or read its lease for 70 s. After a restart of all nodes, log time stepped by 4.9 s, and a read as of a time had a write that started 3 s later.

**Cause.** The lease was the leader's only way to read the store's clock, although commits go on without it. The followers' vote was never confirmed, so the lag was neither closed nor recorded.
The restart counted it as downtime.

**Fix.** Two parts.
- When a sample is due and the previous renewal has given none, the leader writes, reads and deletes a probe beside the slots. No lag arises then. This also corrects a fast single node without its lease.
- If no GET works, the leader adds the followers' gain to the store's time in its lease. The restart then keeps the lag, which is refused, recorded and closed like any other.
  The lease's modification time refutes the vote of a fast follower.

**What failed.** The first probe was empty, and seeds 20, 650, 77240270 and 77241800 failed the `Erasure` check. A crash, a failed DELETE or a PUT without a reply leaves the probe to the collector,
which takes every object of up to 20 bytes under `log/` for a fence and keeps it. The probe now has the 4 KiB of a follower's, so it is deleted below the floor. The collector and the check are unchanged.
A collector of 0.3.0 deletes only the probes beside slots of its live epoch; the others stay until a newer node collects.

**Not built.** Comparing the last slot's log time with its modification time. A slot of log time T that was modified at T + 5 s comes from a slow leader, and also from right clocks
and a PUT that landed late, as across a pause. The first needs a downtime that is 5 s shorter than the second, so the rule would delay expiry and refuse times with right clocks.
Rewriting `resume-slot` for a sample was not chosen, because a deposed leader would lower that record.

**What remained.** If all GETs and the lease's PUTs failed until the restart, nothing held the vote; see `restart-resumes-from-stale-lease.md`.

**Test.** `restart_after_a_slow_leader_that_cannot_read_the_lease_selects_no_later_write`, which has the faults and the limit of the former expected failure;
`restart_after_a_slow_leader_that_cannot_write_the_lease_selects_no_later_write`; `restart_after_a_slow_leader_without_any_get_selects_no_later_write`;
`fast_single_node_without_the_lease_expires_no_row_early`. All four failed before the fix. `vote_of_a_fast_follower_in_the_lease_does_not_shorten_the_downtime` checks the refutation.
Three earlier tests failed the lease's GETs to leave a leader without the store's clock. They now also run with all GETs failing.
`clock_probes_of_a_killed_leader_are_collected_without_a_further_write` covers a failed DELETE, a lost reply and a late PUT.

**Cost.** None while renewals succeed within 3 s. Otherwise a PUT of 4 KiB, a GET and a DELETE for each due sample, at most once for each renewal. No format changes.
While all GETs of a cluster of two fail, a fast follower can make `restore --time` refuse.
