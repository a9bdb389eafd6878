# A standby deposed a successor whose claim it had already read

Found by a tester, a model, with `standby_ignores_claim_and_deposes_successor.py`.

**How it showed.** A partitioned node won the lease while the leader's PUTs and GETs, and the standby's PUTs, stalled. Once the old leader was deposed, the standby took over because "no claim has followed", in 8 of 8 rounds. No data was lost.

**Cause.** A claim ended the standby's rank only if the standby found it while it heard no leader. This one read the log behind its stalled leader, and a known slot is not read again.

**Fix.** The rule for a deposed leader does not apply if the standby's cursor has a later claim than that leader's. The rules for a stopped or silent leader require no read of the log, and are unchanged.

**Test.** `failover::standby_that_read_the_claim_before_its_leader_was_deposed_keeps_the_successor` in `slotdb-sim`. Without the fix, all 10 seeds had a third epoch.

**Cost.** If that successor dies after its claim, the lease rule replaces it. In `failover::successor_that_is_killed_after_the_standby_read_its_claim_is_replaced`, the next write takes 1.9 s, against 0.7 to 0.8 s without the fix.
