# `mirror set --mode sync` succeeded without an effect (1.3)

**Found by** a tester, a model: `mirror/set_mode_sync_succeeds_without_effect`.

**Symptom.** The command printed `sync` while the mode stayed `async`, and a promotion lost a sale.

**Cause.** A cut-off follower answers `Query::Mirror` from a state of any age. The command found the requested mode there, and logged nothing.

**Fix.** Each `mirror set` and `mirror add` commits a revision of its own, which the leader accepts only on top of the current one, and repeats that from a strong read if it was outdated.
The first revision of a change of mode changes nothing, and the command waits until the mirror has it. That also ends a lead: during an outage of the mirror, the command used to log `Transition` on an idle primary, whose mirror had every position, and so stopped it.

**Test.** `change_of_the_mode_does_not_trust_an_outdated_node`, `change_of_the_mode_during_an_outage_of_the_mirror_leaves_an_idle_primary_serving`.

**Cost.** One more entry and one more wait for the mirror in each change.

**Rejected.** Making the status wait for a current state. `mirror status` and `mirror remove` must work on a node that waits for its witness or mirror, and that has no proof of being current.
