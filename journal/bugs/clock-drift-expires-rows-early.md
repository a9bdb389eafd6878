# One wrong clock expired rows early in six more ways

Found by the `records` and `timers` testers, both models. In each, a second cart got a held seat before its time.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `records/fast_single_node_after_outage` | After an outage of 40 s, log time ran 8% fast for good | A lead of over 2 s on the store's clock counted as a step of that clock | The limit grows with the time since the last sample, and counts from the last step |
| `records/partitioned_fast_follower_takes_over` | A follower without peer links stepped log time by 5.7 s at its takeover | Only the leader's messages corrected its estimate | Each renewal of the lease limits it |
| `records/slow_leader_after_outage` | A slow leader stepped by 5.8 s, over holds that it had just committed | The vote applied the drift of the whole outage at once. `fast-machine-clock-expires-rows-early.md` introduced this | More than 2 s closes at 1%, like any other lag, and is recorded in `time-lags` |
| `records/wall_clock_steps_accumulate` | 25 steps of the wall clock by 1.1 s moved log time by 4.7 s | The rounding of the store's clock confirmed each step | Only a step that the store's clock has certainly made counts |
| `records/follower_restarts_disable_clock_vote` | With one follower restarting every 4 s, a fast leader was never corrected | Each new connection started with a vote for the leader | A follower whose monotonic clock continues a known one keeps that vote |
| `timers/fast_single_node_after_slow_puts` | The first fix above still kept what a node had gained while its PUTs took 2.7 s | A wide sample hid drift, which the next narrow one took for a step | The limit includes the duration of the previous sample |

The first fix also made a leader follow a step of the store's clock by -7 s once its follower stopped, so that rows expired late
(`timers/store_clock_step_after_follower_loss`, `leader_that_loses_its_follower_does_not_follow_an_earlier_step_of_the_store_clock`). The time now counts from the last vote.

**Rejected.** Giving a new follower the others' vote: on two nodes it lost the drift of each downtime, and left half of the error. Letting two followers advance log time without the store: both can run on one fast machine. Holding writes until the first sample after an outage: a
failing lease would then stop a working log.

**What remains.** A fast machine that can read no other clock gains on real time, and nothing shows it (`known_issue_fast_single_node_without_any_get_expires_rows_early`).
Advancing at the lowest possible rate meanwhile would make right clocks lag after every outage. Three more cases, by the `timers` tester, are in `own-batches-undo-clock-correction.md`,
which also lowers the limit below, `drift-adds-up-over-restarts.md` and `unrecorded-lag-selects-later-writes.md`.

**Tests.** `fast_single_node_follows_the_store_clock_again_after_an_outage`, `fast_follower_without_peer_links_takes_over_at_the_time_of_the_leader`,
`slow_leader_closes_the_drift_of_an_outage_without_a_step`, `wrong_leader_is_outvoted_while_a_follower_keeps_restarting`,
`fast_single_node_gives_up_what_it_has_gained_within_wide_samples` and `small_steps_of_the_wall_clock_do_not_accumulate`.

**Cost.** No request or message. A leader without followers takes a backward step of the store's clock for its own drift if it is below 2 s plus the duration of its last sample and an eighth of the time since,
 and rows then expire that much later.
