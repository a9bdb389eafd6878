# A leader that received nothing still started a slot

Found by a developer, a model, who restored the limit of 180 ms that `c0dcf34` had raised to 200.

**How it showed.** With only the leader's incoming links cut, 15 of 300 seeds of `leader_that_fails_in_any_way_is_replaced_within_a_quarter_of_a_second` took over
180 ms, and the worst 240. The slow ones had a void claim. The commit that raised the limit blamed one more GET, which was wrong.

**Cause.** Such a leader must start no slot while its standby takes over. It only stopped requesting batches. A request from before the fault stays open until an entry
arrives, so the next write of the leader's own client started a slot that the standby's claim did not carry.

**Fix.** During that wait the scheduler gets only the log time. Submissions stay in the leader's queue.

**Test.** `leader_that_receives_nothing_starts_no_slot_that_voids_the_claim`, whose seeds 8, 15, 24, 74 and 78 had a void claim before. The worst of 400 seeds is now 160 ms.

**Cost.** If all followers fail at once, that one write now waits as the others did, for up to half a tolerance and a store timeout.
