# The only node whose reads worked did not lead without a link to the leader (5.4)

Found by a tester, a model, with a script of random lasting faults. In a new run on three nodes it failed two cases.

**How it showed.** GETs of tables hung on all nodes but one, which could not reach the leader, and updates of stored rows failed. In the other case only the old leader could list, and received nothing.
Its successor found `direct-path` open, so no write committed.

**Cause.** Only heartbeats said that a leader is blocked. Its log advanced and its lease was renewed, so a node without a link saw no fault.

**Fix.** The lease says so too, and such a node then wins it, even one that this leader has deposed. The flag is stored as `is_idle` without `has_followers`, a pair that no release writes.
A new field would have made the lease undecodable for 0.5.0, which now takes that leader for one without followers. Leases decide no safety rule, so the model is unchanged.

A node that was blocked as the leader leaves a blocked or followerless leader alone for 30 s. Otherwise the others would replace a successor that has no followers after 3 s, be blocked, and lose the lease again.

**What failed.** Setting the flag for any class of GETs. A cut-off node then deposed the leader while GETs of the inbox failed for every node, in `kind_of_request_that_fails_for_every_node_deposes_nobody`.
Only reads of tables count, and any read while writes wait for the first search of the inbox.

**Tests.** `only_node_that_can_read_the_tables_leads_without_a_link_to_the_leader`, `only_node_that_can_read_the_tables_commits_the_write_without_any_link`,
`deposed_leader_leads_again_if_only_it_can_list_while_the_direct_path_is_open`.

It caused [a regression](takeover-without-own-access.md).
