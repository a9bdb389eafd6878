# A restart forgets a closed lag at cluster version 4

Open.

**How it shows.** In the simulation, three nodes of the new release stay at cluster version 4. Log time lags by up to 6 s after a reboot, and catches up.
A real time within the lag is refused. After all nodes restart it is accepted, and selects a write that started 3 s later.
By the design, a node that starts later and `restore --time` have the same gap; the test covers neither.

**Cause.** Release 0.4.0 cannot decode a clock record, so none is logged at version 4, and the new leader does not write `time-lags` as 0.4.0 did.
The lease has only the latest reading, which shows no lag once it has closed. So the invalid times are only in the memory of the nodes that ran meanwhile.
The raise logs the leader's invalid times, so it cannot recover those that a restart has lost.

**Best fix, not tried.** At version 4, the leader adds each invalid period to `time-lags` with a conditional PUT, before it commits a write of that period.
Nodes of both releases, `restore --time`, copies and the raise already read that object, so no format changes.
The stored range should end ahead of the present, and be extended while the lag lasts, so that a commit rarely waits.

The cost is that a lagging leader stops writes while that PUT fails. Only such a leader may wait, and no election: see `time-lags-failure-blocks-election.md`
and `second-restart-forgets-unrecorded-period.md`. Without the wait, the bug would remain only if the PUT fails from the lag until the restart.
An unconfirmed period should be stored only once it is decided, or one wrong clock would invalidate right times for good. Until then the lease's reading shows it.

**Tests.** `known_issue_lag_at_cluster_version_4_is_forgotten_by_a_restart` is an expected failure.
`lag_at_cluster_version_5_is_refused_after_a_restart` has the same faults, and passes.
