# `backup` succeeded without the copy that was asked for

Reported by a model during the last round. There is no script.

**How it showed.** Three commands exited with 0: `backup --from-position` past the end of the log, the same with `--incremental` on an existing backup that starts later or ends earlier,
and `backup --incremental` from a backup into itself, which adds nothing from the live database.

**Cause.** A full backup only looked for a checkpoint at or before the position, and an incremental run ignored the position. A backup's log continues its own, so the check of the source passed.

**Fix.** `check_history_start` checks both bounds before any write, for both kinds of run. An incremental run refuses a source that is a backup with the destination's id.

**Tests.** `a_history_start_past_the_end_of_the_log_is_refused_before_any_write`, `an_incremental_backup_fails_unless_it_has_the_history_from_its_position` and `a_backup_is_not_extended_from_itself`.

**Failed attempt.** The first check refused every position before the newest checkpoint, since a scan cannot end before its start. Two tests of purges found that.

**Cost.** With `--from-position`, one more read of the log from the newest checkpoint up to that position. Not timed.
