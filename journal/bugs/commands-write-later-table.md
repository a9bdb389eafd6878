# `restore-table`, `import` and `delete-range` wrote into a later table of the same name

Found by the `recovery` tester, a model. Script: `recovery/restore_table_writes_other_table`.

**How it showed.** A suspended `restore-table` resumed after its table had been dropped and restored again, and committed 26,000 deleted
rows into the finished table.

**Cause.** A transaction names its table. `restore-table` and `import` compared the creation position only at their end, and `delete-range
--batch-size` never did.

**Fix.** `PinnedTable` adds to each batch a check of an empty range at a position where the name referred to the pinned table; the leader
fails it after a drop. A check at the creation position would fail for good once that position leaves the leader's memory, so batches are
attempts, whose rejection leaves their idempotency key unused, and the position advances with each commit. An unknown outcome is resolved
instead of repeated, because a repeated attempt does not return the first verdict. `restore-table-indexes-later-table.md`
covers the indexes.

**Test.** `write_targets::import_and_restore_table_write_nothing_into_a_later_table` and
`batched_deletion_removes_nothing_from_a_later_table` in `slotdb-cli`.

**Cost.** One range check for each batch, and a resend of the batches in flight after a change of leader. Not timed.
