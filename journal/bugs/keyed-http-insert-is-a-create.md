# An HTTP insert with an idempotency key revived a deleted order

Bug 2.3. Found by a tester, a model. Script: `histories/keyed_http_insert_revives_deleted_order`.

**How it showed.** With a new `Idempotency-Key`, an insert into a direct table wrote over a tombstone, rejected an identical row, and listed no conflict. Without the header it did all three right.

**Cause.** Only transactions had keys, so the handler committed a `create`. The conformance suite ran only through the three clients, which have no keyed insert.

**Fix.** The leader decides a new operation, `KeyedInsert`, by the function that decides an insert, and records the verdict as for any key. It has the form and the hash of the `create`, so a repeat across the upgrade gets its first verdict.
The conformance suite now runs over HTTP, over HTTP with a key on every write, and on the command line. It found no other difference.

| Rejected option | Why |
|---|---|
| Ignore the key, since an insert is idempotent | In an ordinary table a repeat would revive a deleted row, and the key could not be resolved |
| A `create`, and then an insert if that is rejected | The `create` has already written over the tombstone, and the key would keep a rejection that the caller never saw |
| Refuse the request until cluster version 6 | Keyed inserts would stop during an upgrade |

**Tests.** `conformance::http_gives_the_expected_results_with_an_idempotency_key_on_every_write` in `slotdb-cli`, and `exactly_once::a_keyed_insert_has_the_rules_of_an_insert_and_keeps_its_first_verdict` in `slotdb-txn`. The simulation does not send the operation.

**Cost.** A new variant of the submission, from cluster version 6 on. Until the raise the request is still a `create`, as on the nodes that are not upgraded yet, and takes one more strong read.
