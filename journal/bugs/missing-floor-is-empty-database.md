# A copy without its floor was an empty database

**Found by** the `recovery` tester, a model: `recovery/missing_floor_restores_empty`. A model's review of the causes found that a node
serves it.

**Symptom.** `verify` passed, `restore` created an empty database, and a node served it as empty and later lost what it had acknowledged.

**Cause.** An absent floor always meant checkpoint 0.

**Fix.** Each command and each starting node calls `require_floor`. It accepts an absent floor only with slot 0 and no checkpoint but the
first, or without any checkpoint, table or archive object. It reads the floor again before it fails, since the first one may have landed
meanwhile. A copy also fails if its source's id has changed by its end, since a deleted source reads as empty too.

**Rejected.** The same check inside `read_newest` added listings to a new database's first checkpoints. That shifted the timing of every
simulation, and `leader_that_fails_in_any_way_is_replaced_within_a_quarter_of_a_second` and `leader_with_a_saturated_link_is_kept` then
failed on their elections, which the check does not touch.

**Test.** `a_lost_floor_is_not_an_empty_database`, `a_node_refuses_a_restored_copy_without_its_floor_or_its_id`, and
`a_database_that_crashed_before_its_first_floor_opens` for the opposite mistake.

**Cost.** One GET for each command and start, and up to three more and three listings without a floor; not timed.
