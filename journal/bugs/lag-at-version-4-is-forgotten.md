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

**A period without a reading.** The first fix stored it just after the takeover, so a second restart before that PUT forgot it, as in `second-restart-forgets-unrecorded-period.md`.
Now each node that finds such a period stores it, and until then its lease repeats the old reading and `renewed_at`. No election and no write waits.
The first tests of this passed without the fix, because peers had corrected the slow leader. With a single node and an assertion of the refusal, the zonal one failed with the fix:
the period ended at the last applied batch, and omitted those that the claim inherits. That needed only one restart. Tracing it also showed that a repeated reading looked like a renewal of release 0.3.0, which excuses 60 s.
The microseconds of `renewed_at` now mark it.
A new field in the lease would be exact, but release 0.4.0 must decode it. Sequencing nothing protects nothing, since the writes are the old leader's.

**What it refuses in excess, only at version 4.** That period grows until it is stored. A node that joins while the lease has not been renewed for 16 s of commits stores that period although the clocks may be right.
A downtime after a zonal epoch becomes invalid if its new leader commits and all nodes stop before its first renewal. A lag that a leader finds at its start invalidates all earlier times.

**Tests.** `sim/clocks/closed_lags.rs`: a restart of all nodes and of one, the bucket alone, slow and failing requests, and an ambiguous period. The tests `..._at_version_4` in `read_times.rs` cover the period without a reading.
On real processes beside a follower of 0.4.0, `restore --time` of both releases refused a time in a closed lag of 3.3 s, and accepted a later one.
