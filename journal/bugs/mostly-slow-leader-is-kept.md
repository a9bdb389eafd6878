# A leader whose requests were slow, or mostly stalled, was kept

Found by the `terms` and `histories` testers, both models. Scripts: `terms/slow_reading_leader_is_kept_on_slow_store`, and `terms/probe_health` with `RAMP=1`.

**How it showed.** A leader whose GETs of tables took 6 s was kept on the profile `slow`. With 80 to 90% of those GETs stalled, it was replaced after 20 s.
When all of its requests slowed down gradually, it was replaced only after they had passed the request timeout.

**Cause.** One answer ended a failure, and an answer was late only after 17 store timeouts, which follow the leader's own PUTs.

**Fix.** A suspicious leader sends rounds of 32 probes, and sets a flag in its heartbeats while half of them take over 1.5 s. A follower takes over if none of its
own do for 2.25 s, and few take half as long. That period covers the leader's next round, so a store that recovers for every node deposes nobody.
The rule for a blocked leader stays, since it also works for a follower with sporadic stalls.

**What failed.** The first version also probed during and just after a takeover, and [deposed leaders for the queue of their own fences](takeover-collapses-behind-request-limit.md).
[Sporadic delays](slow-leader-is-kept-among-sporadic-delays.md) also kept a slow leader, so a follower may now have a few slow probes.

**Not built.** Reporting the latency itself needs a new message, and its estimate is stale after a shared recovery.

**Tests.** In `slotdb-sim`: `slow_leaders`, and `leader_with_slow_gets_of_tables_is_replaced_while_all_puts_are_slow` and
`leader_whose_gets_of_tables_mostly_stall_is_replaced` in `partial_access`, which were expected to fail.

**Cost.** While a kind of request is that slow for every node, the leader and its standby each send about 25 more requests a second.
A link that the load saturates with a queue above 1.5 s now causes takeovers. A follower whose own requests take over 0.75 s uses only the older rules.
