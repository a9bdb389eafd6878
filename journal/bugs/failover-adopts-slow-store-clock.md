# Each failover of two machines adopted the drift of a slow store clock

Found by the `terms` tester, a model: `terms/failovers_adopt_outvoted_store_clock`.

**How it showed.** The store's clock ran 8% slow, and the leader of two restarted every 15 s. A hold of 82 s lasted 85.9 s.

**Cause.** The new leader sampled the store before its peer had rejoined. Without a voter it follows the slower clock, so it gave up the whole lead that both machines had confirmed.

**Fix.** The leader answers each vote with its own wall clock. With one wrong clock, the lower of two machines' wall clocks is not after real time, and stays so if it advances at 7/8 of the monotonic rate.
A leader without voters does not follow the store below that bound. The bound is a time and not a difference, so no remainder adds up over failovers, and a fast leader keeps nothing by it.

**Not built.** Copying the leader's lead on the store, or limiting the correction by the time since the last vote: a fast leader would keep up to 500 ms each time.
Undoing the correction when the peer returns: that step forward would shorten holds.

**What remains.** While one machine is down, the other has no third vote, and can lose up to an eighth of that time to a slow store.

**Test.** `failovers_of_two_nodes_do_not_adopt_the_drift_of_a_slow_store_clock`, the former expected failure.
The tester's script has both nodes on one machine, which has since become [one vote](nodes-of-one-machine-have-several-votes.md), so it fails even without a failover.
With another boot id for one node (`failovers_of_two_machines`), the hold now lasts 82.3 s.

**Cost.** One more peer message a second for each follower on another machine. It answers a message that 0.3.0 never sends.
