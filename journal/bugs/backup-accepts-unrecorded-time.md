# A backup accepted a time that its source refused

Found by the `readings` tester, a model: `readings/unrecorded_period_selects_later_write`, with `MODE=backup` and `MODE=release`.

**How it showed.** A slow leader committed for 70 s without storing a reading, and stopped. A restore from a backup to a time in that period had writes that started 5.4 s later.

**Cause.** The lease of a copy has no holder, so `check_time_is_recorded` skips it, and nothing else carried the period into the copy.

**Fix.** `create_lease`, which every backup, increment and restore calls, adds the period to the copy's `time-lags`, as the source's next leader would.

**Test.** `backup_refuses_a_time_long_after_the_last_reading_of_its_source`, with a full and an incremental backup.

**Cost.** One GET and one PUT for such a copy. It keeps refusing the period even if the source's leader later stores a reading without a lag.
