# A second restart forgot an unrecorded period

Found by the `readings` tester, a model: `readings/unrecorded_period_selects_later_write` with `MODE=candidate`.

**How it showed.** A slow leader commits for 70 s without storing a reading, and all nodes stop. The first new node wins the lease, and is killed before it writes `time-lags`.
After the next start, a time in that period selects a write that started 5.6 s later.

**Cause.** The winner's lease replaces the old reading, which is the only evidence of the period.

**Fix.** A node stores the period before it replaces the lease (`period_check.rs`). The lease rule already needs a pass to the end of the log, so the time of the last batch is known.
- The lease is read again first. Otherwise the first batch of a rival, beside a lease from before a long downtime, would make that downtime invalid.
- A zonal epoch commits through a regional outage, so the node waits for its scan of the zonal log, for at most 3 s. The check after the claim stays, for batches that only the takeover finds.
- Until a node has a leader or has checked the period, it serves no read as of a time that the period could include.

**Not built.** Dating the new lease back to the old reading until the period is stored. A candidate does not know whether there is one, so a kill within a second of an ordinary restart would make the downtime invalid.
A follower that took over would also lose the period.

**What remains.** If the check takes over 3 s, the node takes over with the period only in memory, since [waiting stopped the cluster](time-lags-failure-blocks-election.md).
A restart before it is stored forgets it: `known_issue_second_restart_before_an_unrecorded_period_is_stored_selects_a_later_write`. Followers do not know it until then, and a last slot that was not read counts as timely.

**Tests.** `second_restart_after_the_lease_is_replaced_selects_no_later_write`; `second_restart_selects_no_later_write_that_only_zonal_buckets_had`;
`period_is_stored_before_the_lease_is_replaced`; `batch_of_a_leader_whose_lease_has_not_been_read_starts_no_period`. The script's time is now refused.

**Cost.** No request unless the log runs over 16 s past the last reading. If there is a period, the takeover waits for about 1 s, and for 3 s if `time-lags` cannot be read or written.
With zonal buckets, a start after over 16 s without a leader waits for the scan. No format changes.

The `restarts` tester, a model, showed the cases of followers, of restores and of an unread last slot with `restarts/check_timeout_forgets_period`: the selected writes were 4.6 to 5.5 s late. They have no test of their own.
