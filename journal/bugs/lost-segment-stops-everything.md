# One lost segment stopped checkpoints, expiries, purges and restores (1.10)

Found by testers, models: `operations/restore_needs_segment_of_deleted_rows`, `leads/lost_segment_stops_all_expiries`, `leads/lookup_needs_row_of_rejection`.

**How it showed.** A restore could not pass the segment's entry, even after its rows were deleted. No row of any table expired after an indexed row of it. `lookup_key` failed for a rejection by such a row.

**Cause.** Nothing could represent a row without its value.

**Fix.** A marker of format 6, a search of the indexes, and a lookup that omits an unreadable row. See [the design](../lost-values.md).

**Tests.** `lost_values.rs` of `slotdb-txn`, `lost_segments.rs` of `slotdb-node`, the tests of `jobs/losses.rs`, and `only_a_value_without_any_copy_is_lost_and_its_row_stays` on the model.
The test of `verify` also required that a restore past a lost segment is refused, which was the bug. `restore_and_backup_of_a_stopped_database_have_every_later_write` replaces that assertion.

**Cost.** Checkpoints, restores and backups wait 45 s for the segment. An object that is put back later is not used. Removing a lost row scans the indexes of its table.
