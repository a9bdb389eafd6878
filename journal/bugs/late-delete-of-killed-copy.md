# A late DELETE of a killed cut-over damaged a verified restore

**Found by** the `copy_fixes` tester, a model: `copy_fixes/late_delete_damages_restore_from_backup`. The same tester suspected that a cut-over
fails after its seal if the destination denies deletes; the test below confirmed that.

**Symptom.** The source gave up tables between the two passes of a cut-over, which was killed while it deleted its copies of them. A backup was
restored into the emptied prefix, and the DELETE removed one of its tables.

**Cause.** The copy assumed that a later run in its prefix has the same source. A backup of that source has the same table names.

**Fix.** A copy deletes no table. A restored database collects the unused ones as it does its own garbage, so a restore or a cut-over sends no
DELETE after its probe. A backup keeps them. They may hold values that a purge erased during the run, so the backup records the purge progress
from its start, and `--incremental` then asks for a new prefix.

**Rejected.** Emptying a table by `If-Match`: S3's ETag is a hash of the contents, so it also matches the table of another copy.

**Elsewhere.** `backup --incremental` [had the same mistake](late-delete-of-killed-increment.md) with inbox objects.

**Test.** `a_cut_over_leaves_unused_tables_to_the_collection_of_the_new_database`, `a_backup_during_which_the_source_was_purged_is_not_extended`.

**Cost.** A backup that changed its checkpoint keeps up to one set of unused tables for each failed attempt; not measured.
