# A stored insert lost its row to what came later

Found by the `limits` tester, a model: `limits/stored_insert_loses_to_later_write`, `limits/stored_insert_loses_while_leader_stalls`, `limits/concurrent_stored_inserts_lose_one`,
`limits/drop_discards_stored_insert`, `limits/new_index_discards_stored_insert`, `limits/purge_erases_stored_insert` and `limits/restore_omits_stored_insert`.

**How it showed.** A `create`, a drop or an index build that started after the acknowledgement was logged first, and the row was lost. A purge then erased the loser's only copy.
Two simultaneous inserts of one key were both accepted. A restore had a payment without its order.

**Cause.** A node acknowledged without the leader, and the leader decided a write after a search that could be a second old.

**Fix.** The leader reserves the key before the PUT and confirms the insert after sequencing it; a successor folds reserved objects first. [The design](../direct-insert-reservations.md) has the rules,
the options that fail and the costs. A conflict now belongs to an insert whose writer got the rejection, so a purge erases no acknowledged value.

**Tests.** `direct_model.rs`, and the simulation's `DirectInsertRace`, which has no window any more. `write_on_the_leader_does_not_pass_an_insert_of_a_partitioned_node`,
`write_after_a_restart_does_not_displace_an_acknowledged_insert` and `unacknowledged_insert_in_the_inbox_does_not_displace_an_acknowledged_one` each fail with one rule removed.
