# A time from within a closed lag selected a later write

The rest of `limits/store_clock_at_creation_shifts_history`, by the `limits` tester, a model.

**How it showed.** In the simulation, log time lagged by 6 s after a reboot and caught up in ten minutes. A read as of a real time from within the lag then had
a write that started 3 s later.

**Cause.** Only the present clocks showed a lag. Nothing recorded a past one.

**Fix.** A leader whose wall clock and store both confirm a lag adds its real times to the object `time-lags`, and reads and restores refuse those. Copies inherit it.
Not chosen: a log entry or a field of the lease, which nodes of 0.3.0 cannot decode; one bound instead of ranges, which would refuse a restore to
yesterday for a lag of 3 s today; and recording what one clock shows, which would let one wrong clock invalidate times for ever.
A lag under an earlier release is not recorded, since nothing shows it.

**Test.** `time_within_a_closed_lag_is_refused_and_other_times_are_not`, which replaces the expected failure with the same faults;
`restore_refuses_a_time_within_a_recorded_lag_also_from_a_backup`; `only_a_lag_that_both_other_clocks_confirm_is_recorded`.

The `timers` tester, a model, found that the GET first had the log's timeout of 3 s, so that a slow store refused these reads
(`timers/slow_gets_refuse_time_reads`, `a_time_is_read_while_gets_of_the_time_lags_take_4_s`).
With the longer timeout, one unanswered GET stopped them for 30 s, so it is now repeated each second (`retention/lost_get_blocks_time_reads`, by the `retention` tester, a model;
`a_time_is_read_beside_an_unanswered_get_of_the_time_lags`).

**Cost.** A node that serves reads as of a time sends one GET a second, and the first such read in each second waits for it. Each copy takes one more GET. Not timed.
