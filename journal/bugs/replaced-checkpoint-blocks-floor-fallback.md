# A backup with a replaced checkpoint could not be restored without its floor

Found by the `sources` tester, a model: `sources/failed_deletion_is_silent` with `MODE=floor`. The refusal named a checkpoint that had never existed.

**Cause.** The highest checkpoint had to retain every stored one, but a replaced one stays after a failed deletion. The fallback then looked for a parent and slots, which a backup lacks.

**Fix.** An unretained checkpoint is accepted if its history has the same start, and the archive of the highest passes through its end, by hash. A backup is not searched for slots.
Ignoring all lower numbers would be wrong: they are random, so an interrupted run can have a higher number and a shorter log than a later published one.

**Test.** `a_damaged_floor_of_a_backup_is_replaced_by_a_checkpoint_that_has_the_log_of_the_others`, which failed without the fix.

**Cost.** With a damaged floor, a read of each unretained checkpoint and of the archive at its end. The highest can be that of a run that was interrupted just before its publication.
That run had read the backup back, and the result is that of an interruption just after the publication.
