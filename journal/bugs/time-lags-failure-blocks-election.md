# No node led while `time-lags` could not be written

Found by the `periods` tester, a model: `periods/time_lags_failure_blocks_election`.

**How it showed.** A leader commits for 20 s without storing a reading, and all nodes restart while the PUTs of `time-lags` fail. No write committed for 40 s, and a node sent 520 GETs a second.

**Cause.** Only the zonal scan of the check had a timeout. A node that is due to take over reads the log without a pause.

**Fix.** `CHECK_TIMEOUT` limits the whole check. The new leader keeps the period in memory, and stores it later.

**Test.** `node_takes_over_while_a_request_of_the_check_hangs_and_stores_the_period_later`.

**Cost.** Such a takeover waits 3 s, with that rate of GETs. A [second restart](second-restart-forgets-unrecorded-period.md) before `time-lags` can be written forgets the period.
