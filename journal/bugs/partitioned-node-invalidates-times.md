# A partitioned node invalidated a live leader's times

Found by the `periods` tester, a model: `periods/detached_node_invalidates_times`.

**How it showed.** With right clocks, the PUTs of `lease` fail for 25 s, and a node has no link to the leader. That node stored the period in `time-lags`, although the leader stored each reading in `clock-reading`.
Under a leader of 0.3.0, the partition alone made it refuse reads as of a time.

**Cause.** The [check before a takeover](second-restart-forgets-unrecorded-period.md) used only the lease. Reads waited for a leader, and started no check.

**Fix.** The check first reads `clock-reading`. A waiting read starts the same check, which then stores nothing.

**What remains.** If the leader can write neither object for 16 s, a partitioned node that is due to take over still stores the period. A slow leader whose machine has stopped leaves the same objects.

**Tests.** `clock_reading_that_is_stored_after_the_start_leaves_no_period`; `partitioned_node_serves_a_time_after_a_repeated_reading_unless_the_last_slot_is_late`;
`known_issue_partitioned_node_invalidates_the_times_of_a_leader_without_any_stored_reading`.

**Cost.** Only if the log runs over 16 s past the last reading: one more GET before a takeover, and two before such a read.
