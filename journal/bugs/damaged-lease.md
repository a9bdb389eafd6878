# A damaged lease stopped every node and every backup

Found by the `limits` tester, a model: `limits/damaged_lease_stops_database`.

**Symptom.** After one bit of the lease was flipped, all nodes exited at start-up and `backup` failed, although the log was intact.

**Cause.** This was deliberate: the lease was the only record of the log's end, and ignoring or replacing it would have hidden lost slots.

**Fix.** `resume-slot` is now a [second record](lost-log-suffix.md). A damaged one of the two is ignored with a warning, except that `verify` names it, and a follower replaces a damaged lease with
`If-Match`, like one without a holder. A newer format version counts as damage too, since one flipped bit gives that, and a newer leader's claim stops the node anyway.

**Tests.** `undecodable_lease_has_no_holder_and_can_be_replaced` and `damaged_lease_does_not_stop_a_backup`. They replace two tests that required the error.

**Cost.** A database that no leader of this release has written has no second record, so a damaged lease there counts like a deleted one. The lease's clock reading is lost, so
log time restarts from the store's clock.
