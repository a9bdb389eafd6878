# A leader whose GETs of tables became slow in steps was never replaced

Found by the `histories` tester, a model. Script: `histories/gradually_slow_leader_is_kept`.

**How it showed.** Those GETs took 1.7 s, 3.2 s and then 6 s for the leader alone. Writes timed out beside two healthy followers.

**Cause.** The leader reported slow GETs only as a loss of the store, whose limit follows the node's own latency. Any answer, however late, counted as a success.

**Fix.** The leader judges its probes by the followers' probe timeout, plus one store timeout. A late answer starts a failure and ends none. Readiness keeps its limit, so a
single node still serves on a slow store.

**What failed.** That change alone deposed leaders in 7 of 20 simulated runs in which 95% of those GETs were slow for every node. A follower's stalled round counted as 16
retries of the leader, weighed by a share of failures from very few samples. A kind that has failed now needs five successes; with three, 1 run of 20 still failed. That in turn
slowed a takeover while 20% of the followers' GETs stalled: the 90th percentile of 40 runs rose from 6.0 to 8.4 s. A follower now ends a stalled round after twice its slowest
answer plus the interval between probes, which gives 4.0 s.

The `terms` tester, a model, then showed that a pause of a follower lengthened only that follower's probe timeout, so shared slowness deposed the leader
(`terms/paused_follower_deposes_leader_on_slow_store`). That timeout now depends on the heartbeat alone
(`pauses_of_a_follower_depose_nobody_while_gets_of_tables_are_slow_for_every_node`).

**Test.** `partial_access::leader_whose_gets_of_tables_become_slow_in_steps_is_replaced` in `slotdb-sim`. The three tests after it cover shared slowness and sporadic stalls.

**Cost.** While those GETs take over 17 store timeouts for every node, the leader and its followers keep probing, as they do for shared errors.
