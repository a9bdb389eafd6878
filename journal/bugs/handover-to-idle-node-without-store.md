# An idle cluster handed over to a node without the store (6.6)

Found by a tester, a model.

**How it showed.** `transfer-leader` exited with 0 for a follower whose every request to the store had failed for 15 s. `drain` chose such a standby too.

**Cause.** Peers answered its requests, and a node counted as degraded only after 16 samples of each route. An idle node sends one request in 10 s.

**Fix.** A follower is also unfit if a peer has answered after its direct attempt failed, and no direct request has been answered for 5 s. For one class alone, it takes three such failures over 5 s. The next direct answer ends that.

**Tests.** `idle_cluster_hands_over_to_no_node_without_the_store` and `direct_route_of_an_idle_node_is_lost_from_its_first_failure_until_its_next_answer`.

**Cost.** One overtaken request of an idle follower costs it its rank, and refuses a transfer to it, until its next direct answer. No request tests the store, so a fault shows only once the node has sent a request that meets it.
