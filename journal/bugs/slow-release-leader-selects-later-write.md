# A time under a slow leader of 0.3.0 selected later writes

Found by the `queues` tester, a model: `queues/slow_release_leader_selects_later_write`.

**How it showed.** A single node of 0.3.0 with a clock that is 8% slow commits for 56 s and is killed. A later read or restore at a time of that period has writes that started 4.3 s after it.

**Cause.** That release stores one reading of its clocks a minute, so no lease shows the lag.

**Tried.** Refusing every time over 16 s past the reading closed this, but [refused the times of correct leaders](upgrade-invalidates-past-times.md) after an ordinary upgrade, and was undone.

**Fix.** Such a period is refused if the last data slot's modification time is more than the skew after the log time of its last batch. Starting nodes, restores and copies use the same rule.
It also covers a last lease of this release that lands late, which looks the same.

**What cannot be fixed.** A leader with right clocks whose last PUT lands over 2 s late leaves the same objects as a slow one, so its period is refused too. Any later write ends that.
Modification times have whole seconds, so a lag below 3 s can pass, as in any other sample of the store's clock.

**Tests.** `restart_after_a_slow_leader_whose_last_lease_lands_late_selects_no_later_write`; `restore_refuses_a_time_after_a_repeated_reading_only_if_the_last_slot_is_late`;
`period_is_stored_before_the_lease_is_replaced`. They replace an expected failure that had only the lease, and so required a refusal after a correct leader of 0.3.0 too.
The script's read and restore are now refused, and with a right clock both are answered.

**Cost.** Only if the log runs over 16 s past the last reading, as in most upgrades: one GET before the takeover, and a listing of `log/` and a GET for each check of a command. A restore to a time reads `time-lags` once more.
