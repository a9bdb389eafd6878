# Stored inserts were folded late

Found by the `zonal` tester, a model: `zonal/large_direct_inserts_fold_late`.

**How it showed.** 96 inserts of 1 MB were acknowledged at once, and the last was in the log 2.7 s later. Small ones were late on nodes without CPU time.

**Cause.** The acknowledgement did not depend on the leader's queue, which paces large writes.

**Fix.** An insert is acknowledged only [after the leader has sequenced it](../direct-insert-reservations.md), so every wait in that queue precedes the acknowledgement and one commit remains.
Inserts above the base size class take the log, since a successor would pace them while other writes wait.

**Tests.** `insert_takes_the_log_if_it_is_large_or_the_leader_has_an_earlier_release` and `confirmation_needs_the_entries_and_a_proof_from_after_the_fold_request`.

**Cost.** Inserts above 4 KiB wait for their verdicts, and are written once instead of twice. Not timed.
