# The successor of a cut-over to a position refused all clients (6.2)

**Found by** a tester, a model: `operations/point_in_time_cutover_is_blocked`.

**Symptom.** Old nodes that could not read their seal kept claiming the successor's addresses.

**Cause.** Only the cut-over of the last state wrote the object `predecessor`.

**Fix.** A cut-over to a position and a restore of a sealed source write it too. So does `seal`, if its own settings reach a database at `--successor`. A node that refuses clients for such a claim reads the object again each second.

**Test.** `copy_of_a_sealed_source_records_its_predecessor`, and `linked_nodes_without_the_store_do_not_hold_back_the_successor_of_a_cut_over`, which now has the separate seal, and `seal_releases_a_running_successor_beside_linked_nodes_without_the_store`.
The test of the refusal used to include that seal, and so asserted the bug. It now restores without one.

**Cost.** `restore` reads the end of the source's log once more, and `seal` waits up to 5 s for a silent successor.
