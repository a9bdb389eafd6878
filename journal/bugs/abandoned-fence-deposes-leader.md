# A stale candidate's fence left the cluster without a leader

Found by the simulation, with seed 8002176.

**How it showed.** A candidate fenced two slots ahead of a new leader and stepped down. The leader met a fence and stepped down too. Nobody led for
a second, and an acknowledged insert was folded late.

**Cause.** A deposed leader's followers discarded their ranks, as if a successor existed, and waited for the lease to expire.

**Fix.** They keep their ranks until they read a claim or hear of another leader. A standby takes over a takeover timeout after the last fence.
Candidates also leave fewer such fences; see [the candidate's chase](candidate-chases-writing-leader.md).

**Test.** `standby_replaces_a_leader_that_an_abandoned_fence_has_deposed_without_the_lease`, which failed before the fix.

**Cost.** None in requests.
