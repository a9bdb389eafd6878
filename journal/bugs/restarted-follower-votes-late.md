# A follower that had just restarted sent its pre-vote late

Found by a developer, a model, in the [failovers at peak](../catching-up.md#faults-at-peak): its timeout was 107 to 305 ms, against 53 to 121 at the standby, which needs its pre-vote.

**Cause.** A node counts its own stalls as delays for 13 s, and has long ones while it catches up. It also subtracts them from the leader's silence, so for a vote they counted twice.

**Fix.** A pre-vote's tolerance has only the delays of the leader's messages and those that the leader reports. The standby still applies its whole tolerance. So does the pre-vote of rank 0, since it [starts the turn of rank 1](late-pre-vote-starts-two-takeovers.md).

**Rejected, by reading.** With only the reported delay, a voter on a lagging link would agree with a standby that is cut off. Forgetting all delays once a node is current misses the stalls of its returning clients.

**Tests.** `own_stalls_delay_only_the_pre_vote_of_rank_0`: after stalls of 100 ms, rank 1 votes after 42 ms, and rank 0, which has the old rule, after 142. `late_messages_of_the_leader_delay_a_pre_vote` keeps the rest.

**It was not the cause** of the slower failover at peak: [with the fix](../figures-of-0.6.md#after-the-later-fixes), the median is still 61 ms above that of 0.5.0. On 9 busy cores at scale 0.12, before the fix, both followers' timeouts were 57 to 70 ms, and seven faults had a median slowest hold of 308 ms, against 390 with 0.5.0.
Half of the holds of each fault's first 50 ms were answered 160 to 190 ms after it. The slowest came while the generator itself lagged by up to 150 ms.
