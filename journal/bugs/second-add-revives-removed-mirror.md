# A second `mirror add` revived a removed mirror (1.6)

**Found by** a tester, a model: `mirror/removed_mirror_is_promoted_by_second_add`, `mirror/added_again_mirror_keeps_revocation`.

**Symptom.** The removed mirror promoted itself as lossless, without 50 later orders. After `remove --force` it kept an old revocation instead.

**Cause.** To continue an interrupted run, `mirror add` took the id of any attached witness of its primary, and created a missing third witness anew.
A removal with a third bucket leaves the mirror's own witness attached.

**Fix.** The command first writes a fixed floor, which the seed replaces. It takes up an id only beside that floor, or if the current setting names it.
In the second case it creates no witness. [The decision](../mirror-identity.md) has the alternatives.

**Tests.** `second_add_takes_up_nothing_of_a_removed_mirror`, and the planted bug `AdoptWitnessOfRemovedMirror` in the simulation.

**Cost.** One PUT. An add of 0.5.0 that was interrupted before it logged the setting needs its prefixes emptied.
