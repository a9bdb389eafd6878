# Reads timed out behind the client's own writes, and one reset turned credit off

- **Found by** the `record` tester, a model: `record/reads_wait_behind_burst`, `record/reset_after_handshake_disables_credit`.
- **Symptom.** A read and a resolve were "still queued in the client" behind 30,000 writes. After one reset, a burst was refused.
- **Cause.** One limit on requests in flight served the oldest first. A connection that closed before its subscription was answered was taken for a node before version 0.3, which has no credit.
- **Fix.** The limit applies to writes and to other requests separately. Two such closes in a row are required.
- **Test.** `reads_and_resolves_do_not_wait_for_writes_in_flight` in `crates/slotdb-client/src/tests/credits.rs`, and the test of the omitted subscription in `placement.rs` beside it.
- **Cost.** One more connection to each node before version 0.3.
