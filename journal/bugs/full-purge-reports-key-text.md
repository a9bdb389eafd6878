# A first purge without a position exited with 4 although no key kept its text

Found by the `hashes` tester, a model: `first_full_purge_exits_with_4.py`. [The check for expiries by text](partial-purge-keeps-key-text.md) introduced it.

**How it showed.** Idempotency keys became due during a database's first purge, without any fault. The command reported their text in the history, and no object had it.

**Cause.** The queue waits at a key until a checkpoint has hashed it. Each further wait logged a range tombstone, because the cursor lay within a time.
The check takes the position of the last such tombstone for that of the last expiry by text.

**Fix.** A chunk without idempotency keys logs a tombstone only to replace one that ends within a time, which only earlier releases log.

**Test.** `a_full_purge_passes_its_check_if_a_due_key_waits_for_its_hash` in `slotdb-txn`.

**Cost.** None.
