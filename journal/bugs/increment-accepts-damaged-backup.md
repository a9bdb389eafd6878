# An incremental run reported success for a backup that could not be restored

**Found by** the `recovery` tester, a model: `recovery/incremental_accepts_damaged_backup` and `recovery/incremental_skips_inbox_read_back`.

**Symptom.** After a first run had failed its read-back, later runs exited with 0. A later run also copied a damaged inbox object into a
good backup.

**Cause.** A copy was published before its read-back. An increment read back only its own tables and archive objects.

**Fix.** A copy verifies its unpublished record, creates its id, and publishes last. Every inbox object is decoded before it is written, and
compared afterwards. An increment verifies the whole backup, so exit status 0 also covers damage since the last run. A floor without the
object `database`, which earlier releases left after a failed read-back, is an unfinished copy for increments and nodes.

**Rejected.** Reading back only the additions: a backup that has lost a table would still be extended with exit status 0.

**Test.** `a_copy_of_a_damaged_source_is_not_published_or_extended`, `an_increment_fails_unless_the_backup_can_be_restored`,
`a_copy_with_a_floor_and_no_id_is_unfinished`.

**Cost.** Each increment reads the whole backup, as `verify` does, so its time and GETs grow with the backup. Not timed.
