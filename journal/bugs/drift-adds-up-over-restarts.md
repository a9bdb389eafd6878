# A fast leader gained on real time with each restart

Found by the `timers` tester, a model. Script: `timers/fast_leader_gains_with_each_restart`. The script was lost before the fix, and was not rerun.

**How it showed.** All nodes restarted every 5 s, and a machine that was 8% fast led each time. Log time ran 8% fast, and holds ended early without a bound.
The simulation showed the same for a single node, and the reverse for a slow leader.

**Cause.** The vote measures drift from the start of a term, and corrects none below 500 ms. A single node first reads the store's clock after 4 s. The lease carried each remainder into the next term.

**Fix.** A vote now has the follower's wall clock, which needs no baseline. If the store's clock contradicts the leader's wall clock, one of the two is the wrong clock, so the followers' are right.
The leader then closes what they and the store confirm, once a term and by at most the skew.

| Nodes, rate, term, downtime | Worst error in 40 restarts, before | First attempt: at the first sample with voters |
|---|---|---|
| 3, +8%, 2 s, 0 s | 6.5 s ahead | 6.5 s ahead |
| 3, +8%, 5 s, 0 s | over 9 s ahead | 0.8 s ahead |
| 2, +8%, 5 s, 20 s | 3.8 s ahead | 8.3 s behind |
| 1, +8%, 3 s, 0 s | over 9 s ahead | over 9 s ahead |

The comparison therefore starts with the first vote, and uses the sample of the start-up probe while that is recent.

**Tried and failed.** Limiting log time to the store's clock at the start of a single node kept it within 1.2 s without a downtime. But the node then followed a step of the store's clock by -3.5 s,
with a lag of 2.6 s instead of 0.7 s, also if the limit required the whole range of the probe to admit a drift (`restarts_of_a_single_node_do_not_take_a_step_of_the_store_clock_for_drift`).
A single node is fixed in `fast-single-node-gains-with-each-restart.md`.

**Not built.** Keeping the store's vote in the lease: 0.3.0 cannot decode a longer lease, and that vote alone cannot tell a fast leader from a slow store.

**What remains.** An offset of over 2 s from the range of the store's clock is not closed this way, since a step in each term would shorten holds. A slow machine that starts first reaches that with a long downtime,
and rows expire late (`known_issue_slow_machine_that_starts_first_counts_too_little_downtime`). That is the known case of a slow clock without a third vote.

**Test.** `fast_leader_gives_up_the_drift_of_each_short_term`, which is the former expected failure; `drift_does_not_add_up_over_restarts_of_a_cluster`.
Both failed before the fix. `inherited_drift_needs_the_store_and_another_machine` checks that no single clock causes the correction.

**Cost.** Six more bytes in a vote, a message that no release has. At most one more GET of the lease in a term.
