# A restore refused positions that did not need the unreadable checkpoint (1.11)

Found by a tester, a model: `operations/lost_newest_checkpoint_blocks_restore`, `operations/retained_backup_refuses_intact_runs`.

**How it showed.** Without the newest checkpoint, no position could be restored, although a damaged one was replaced. In a backup with `--retain-days`, a damaged one hid every earlier run.

**Cause.** The fallback matched only `Damaged`, as did the search for the end of a growing log. It also took checkpoints with different starts for those of several backups, but an expiry moves the start.

**Fix.** A missing checkpoint counts as a damaged one. Runs belong to one backup if checkpoints that two of them retain link them all.

**Tests.** `a_missing_checkpoint_is_replaced_like_a_damaged_one`, `a_backup_that_has_expired_history_is_restored_up_to_its_last_intact_run`.

**Cost.** None. A missing `floor` is still refused by name.
