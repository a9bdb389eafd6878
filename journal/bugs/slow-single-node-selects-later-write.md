# A time under a slow single node without GETs selected later writes

Found by the `periods` tester, a model: `periods/slow_machine_time_selects_later_write`.

**How it showed.** A single node is 8% slow, and its GETs fail for 70 s. After a restart, a time selected a write that started 5.5 s later.

**Cause.** Without GETs or followers, the leader extrapolates the store's time, so its readings show no lag.

**Fix.** Each reading names slots that had landed before it. Whoever reads `clock-reading` at a start, restore or copy raises its store time to the modification time of the last of them.
The lag is then handled like one that followers have reported. A late PUT cannot cause that, because the reading follows the PUT's answer. `lease` is no such evidence, since 0.3.0 repeats its readings there.

**Not built.** Counting an extrapolated reading as none. That would invalidate times after 16 s without GETs with right clocks.

**What remains.** The lag stays unseen if the node stops before the reading that follows its first write after a pause, if the last `clock-reading` has not landed although the last lease has, or if that slot has been collected.

**Tests.** `restart_after_a_busy_slow_single_node_without_any_get_selects_no_later_write`; `late_slot_shows_a_lag_only_if_it_was_stored_after_the_log_time_of_the_next_reading`;
`known_issue_slow_single_node_without_any_get_or_clock_reading_selects_a_later_write`;
`known_issue_restart_at_the_first_write_of_a_slow_single_node_without_any_get_selects_a_later_write`.

**Cost.** One more GET, only if `clock-reading` was stored over 2 s after its log time. No format changes.

**A further cost.** The `restarts` tester, a model, showed with `restarts/slow_puts_block_later_start` that a node then cannot start while its GETs of the log fail, if the last `clock-reading` landed over 2 s late.
That is kept, since a start without the slot would allow the wrong answer. Skipping the GET when the lease is later was not tried, and this has no test.
