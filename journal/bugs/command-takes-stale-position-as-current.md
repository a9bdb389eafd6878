# `watch` and `restore-table` took a stale position for the current one

- **Found by** the `drivers` tester, a model, from the code. A model then reproduced it with three nodes.
- **Symptom.** The leader lost the reply to a slot's PUT, and a follower without peer links served position 102 from that slot. On the leader, `watch` then started after 101, and `restore-table --at-position 102` said that it was past the end of the log.
- **Cause.** Both used the position of a strong table listing, which does not wait for batches that leave the catalog unchanged.
- **Fix.** `restore-table` reads with `StrongSnapshot`. For `watch` that fix was undone (`watch-exits-during-write-stall.md`); it now starts after the batches in flight (`../client-protocol-4.md`). An HTTP watch scans the watched ranges, so it waits for their writes already.
- **Test.** `current_position::current_position_covers_a_slot_that_only_a_follower_has_read` in `slotdb-cli`, and `watch_starts_after_a_slot_that_only_a_follower_has_read` beside it.
- **Cost.** `restore-table` first waits for the batches in flight.
