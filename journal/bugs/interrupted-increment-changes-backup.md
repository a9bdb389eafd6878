# An interrupted incremental run left a state that never existed

**Found by** the `recovery` tester, a model: `recovery/interrupted_increment_changes_backup`.

**Symptom.** A restore had an order without the seat that its client had been acknowledged first.

**Cause.** The run wrote the source's inbox into the backup before it published the log that precedes those inserts. A run that lost also
overwrote the lease.

**Fix.** The run reads the inbox into memory and only reserves its names. After the publication it writes the objects one at a time in fold
order, and then replaces the lease by `If-Match`.

**Rejected.** A directory for each run: the released `restore` would omit those objects silently.

**Test.** `an_interrupted_increment_leaves_a_state_that_the_source_had`.

**Cost.** An increment holds the source's inbox in memory, and spends one PUT and one GET in sequence on each object. Not timed.
