# A closure's index scan merged its writes by a later index of the same name

- **Found by** a model, in a search for [other lookups by name](create-index-succeeds-for-replaced-index.md). The test reproduces it.
- **Symptom.** After the index was replaced during an attempt, the attempt's scan lacked its own matching row.
- **Cause.** The stored rows came from the snapshot, and the index's definition from the node's current catalog.
- **Fix.** Both come from the snapshot.
- **Test.** `scan_merges_own_writes_by_the_index_of_its_snapshot` in `crates/slotdb/tests/api/closures.rs`.
- **Cost.** The same number of reads, of which one is now as of a position; not timed.
