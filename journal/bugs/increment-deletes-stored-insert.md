# An increment from another backup deleted an acknowledged insert

Found by a tester, a model, on release 0.5.0.

**How it showed.** A backup had a stored insert from the database. Its next increment came from another backup with the same log and an older inbox, and a restore then lacked the insert.

**Cause.** An increment took every inbox object that its source does not list as folded. That holds only for the database itself.

**Fix.** If the source is a backup or a mirror, each insert of such an object must be in the source's inbox or decided in its log. Otherwise the run is refused before it writes, as for a source with a shorter log.

**Rejected.** Keeping the object. Names differ between copies, so the inserts of two sources would have no defined fold order.

**Test.** `increment::an_increment_from_another_backup_deletes_only_inserts_that_the_log_has`.

**Cost.** Such a run replays the source's log after its last checkpoint, if an inbox object has gone since the last run.
