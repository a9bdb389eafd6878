# A paused leader wrote a slot into the next mirror of its prefix (1.7)

**Found by** a tester, a model: `mirror/paused_leader_damages_replaced_mirror`. The cases of a restore and of the old mirror's nodes came from reading.

**Symptom.** The new mirror's nodes exited and `promote` failed, while the primary acknowledged in mode `sync`.

**Cause.** Every mirror's log started at slot 1, and every restore's at slot 0, so a late slot of the deleted database had a number that the new one
would reach. Its header said that all lower slots had landed.

**Fix.** The log of a mirror or a restore starts at 16 times its creation time in ms, so a late slot is a stray below the floor. A copier or promoter
refuses the checkpoint of another mirror. A node's collector reads the object `database` before each deletion, and the node stops once that has another id.
A seed renames its tables, so a deletion that is already on its way names none of them. [The decision](../mirror-identity.md) has the alternatives.

**Wrong guess.** That readers should distrust `complete_below` of a foreign epoch. Within one database that header is true, and is how a lost claim is detected.

**Not fixed.** A database that `serve` creates in a deleted prefix starts at slot 0, and a restore keeps its source's table names. Stop the nodes of a
database before deleting it. [A later fix](paused-node-writes-to-next-database.md) covers most of that.

**Tests.** `late_slot_of_a_deleted_mirror_stays_out_of_the_next_one`, `late_slot_of_a_deleted_database_stays_out_of_a_restore_into_its_prefix`,
`node_of_a_deleted_mirror_stops_when_its_prefix_holds_the_next_one`, `late_deletion_by_a_node_of_a_deleted_mirror_names_no_table_of_the_next_one`,
`paused_collection_deletes_nothing_of_a_later_database`, and the planted bug `ReuseSlotNumbersOfPrefix` in the simulation.

**Cost.** One GET for each bulk deletion or fence of a collection, one at a node's start, and one when a node has skipped a checkpoint. Slot numbers take 7 bytes
in a header in place of 2 to 4. No format changes.
