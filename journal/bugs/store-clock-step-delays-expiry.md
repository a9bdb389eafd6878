# A backward step of the store's clock during a downtime delayed expiry

Found by the `limits` tester, a model. Script: `limits/store_clock_step_delays_expiry`.

**How it showed.** All nodes were down for 20 s, in which the store's clock stepped back by 19 s. A hold of 10 s rejected another 18 s after
its expiry.

**Cause.** A starting node had two clocks for the downtime, and took the shorter time.

**Fix.** Partial. A node's monotonic clock now counts from the machine's boot, plus an offset from the boot id, so the `renewed_at` that the
lease already has is a third witness for a node on the last leader's machine. It overrules only a difference that no wrong rate explains.
The lease's reading is now advanced to its renewal. After a reboot, or on another machine, the step is still missed, and rows expire late.
One node cannot do better: a forward step of its wall clock gives the same readings, and trusting that would expire rows early. Several
nodes could vote before the first of them leads. That was not built: they find each other only through a leader, and a later forward step
would shorten the holds that it has granted. Time arguments are refused while such a lag lasts.

**Test.** `restart_on_the_same_machine_counts_the_downtime_after_a_backward_step_of_the_store_clock`,
`monotonic_clock_of_the_same_boot_exposes_a_step_but_not_a_wrong_rate` and `processes_of_one_machine_share_a_monotonic_clock`.
`known_issue_reboot_of_all_machines_misses_a_backward_step_of_the_store_clock` and
`known_issue_restart_on_the_same_machine_misses_a_backward_step_below_an_eighth_of_the_downtime` show the rest.
`restarts_after_a_backward_step_of_the_store_clock_miss_that_step_once` now reboots its machine, since a restart of the process no longer
misses the step.

**Cost.** An instant in a message or the lease takes about one more byte. Not timed.
