# A mirror without nodes hid the loss of its last slots

Found by a tester, a model.

**How it showed.** A synchronous mirror had no running node, and its bucket lost 12 s of slots. `verify` passed, and `promote` reported no loss with 1 of 106 rows. Beside a running primary, `promote` ended that primary before it found the gap.

**Cause.** Only a mirror's own nodes wrote its lease, and nobody wrote its `resume-slot`, so nothing showed how far the log had reached.

**Fix.** The copy writes `resume-slot` once a second while the log grows. A promoter reads the log before it changes a witness, so it now fails while the primary still runs.
A comparison with the old primary's log was rejected, since a promotion usually cannot read it.

The first version wrote the record without a condition. A paused leader's slots are harmless in a reused prefix, but its record would make a new database miss slots. So each write follows a read of the witness that has taken under 1 s; a tester had paused a leader during that read.
A pause during the PUT remains, as for [any started PUT](../../docs/reference/known-issues.md#loss-of-data).

A second tester found that the record also stopped the next leader, which used to copy the lost writes again. Its takeover now heeds only the lease, and it keeps the old record until it has caught up.

**Test.** `lost_end_of_a_mirrors_log_fails_verify_and_promote`.

**Cost.** One GET and one PUT a second to the mirror's bucket, and none while the log is idle.
