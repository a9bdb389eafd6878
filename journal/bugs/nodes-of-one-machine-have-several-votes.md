# Nodes of one machine gave its wrong clock several votes

Found by the `terms` tester, a model: `terms/nodes_on_one_machine_outvote_right_clocks`.

**How it showed.** With two nodes on a fast machine, a hold of 75 s lasted 69.5 s, beside a right store and a right third node.

**Cause.** The vote counted links. A follower on the leader's machine also turned off the limit to the store's clock.

**Fix.** A reading within the leader's own round trip is no vote, and followers with one monotonic clock count once. Both comparisons allow 100 ms.
Without that, the fix did nothing on real processes, whose origins differ by up to 10 ms, as the `samples` tester, a model, showed (`samples/follower_on_leader_machine_still_votes`).
That tester also found that separate baselines made a machine's vote alternate (`samples/followers_of_one_machine_move_log_time_back`), so its links now share each reading.

**Test.** `nodes_of_one_machine_have_one_vote` and `nodes_of_one_machine_have_equal_votes`.

**Cost.** A cluster on one machine keeps time as a single node does: it reads the store's clock every 4 s instead of 60 s, and follows the slower of the two.
