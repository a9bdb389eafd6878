# A fault of every node made the leader hand over

Found by `fault_of_every_node_deposes_nobody...` on other seeds than its own: 264 and 307 of 100 to 399 at `494bbb2c`.

**How it showed.** Half of the replies were lost, or all small PUTs failed, for every node alike. The leader took its direct route for degraded, and handed over.

**Cause.** A repeat that fails on a second route gives no sample, but one that succeeds does. A peer that got mostly repeats therefore seemed to have almost no failure: 2 of 21 samples in seed 264, at a true share of a half.

**Fix.** The test for degradation also counts the peer's failed repeats. The choice of a detour is unchanged.

**Tried and undone.** Comparing only first attempts fixed both seeds too. But in a class with few requests most first attempts are trials of the direct route, and the clients of a follower without the store had not left after 30 s.

**Tests.** `losses_degrade_a_node_only_if_its_peers_have_fewer`: 7 of its 200 runs were degraded without the fix, and none with it. The directed test now passes the seeds 100 to 599.
