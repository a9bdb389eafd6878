# A restart forgot a closed lag at cluster version 4

**How it showed.** In the simulation, three nodes of the new release stay at cluster version 4. Log time lags by up to 6 s after a reboot, and catches up.
A real time within the lag is refused. After all nodes restart it is accepted, and selects a write that started 3 s later.
A node that started later and `restore --time` had the same gap.

**Cause.** Release 0.4.0 cannot decode a clock record, so none is logged at version 4, and the new leader does not write `time-lags` as 0.4.0 did.
The lease has only the latest reading, which shows no lag once it has closed. So the invalid times are only in the memory of the nodes that ran meanwhile.
The raise logs the leader's invalid times, so it cannot recover those that a restart has lost.

**Fix.** `clock/time_lags.rs`. At version 4, the leader adds each decided invalid time to `time-lags` with a conditional PUT, and sequences no write of a lag that the object lacks.
Nodes of both releases, `restore --time`, copies and the raise already read that object, so no format changes. The range ends 20 s ahead and is extended every 10 s, so only the start of a lag delays a write.

An ambiguous period is stored only once it is decided, or one wrong clock would invalidate right times for good. Its writes have committed by then, so waiting cannot protect them.
Instead the lag does not close until the PUT has succeeded, and the lease's reading keeps showing it.

**Rejected.** Closing no lag until it is stored, without any wait: the lease's reading of the store's clock is a lower bound, so it can hide a lag of up to 3 s, and its PUT can fail.
Not renewing the lease while a time is unstored: that would start an election. See `time-lags-failure-blocks-election.md`.

**Cost.** A lagging leader at version 4 stops writes while the GET or the PUT fails. Up to 20 s of right times after the lag are refused; release 0.4.0 refused 200 s. Right clocks need no request.

**What remains.** A period without a stored reading, which a new leader finds at its start, is stored right after the takeover and not before it, since no election may wait.
It is forgotten if all nodes restart again before that PUT succeeds; see `second-restart-forgets-unrecorded-period.md`.

**Tests.** `sim/clocks/closed_lags.rs`: a restart of all nodes and of one, the bucket alone, slow and failing requests, and an ambiguous period.
