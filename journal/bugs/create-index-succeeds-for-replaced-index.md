# `create_index` succeeded for another index of the same name

- **Found by** the `drivers` tester, a model: `drivers/create_index_succeeds_for_replaced_index`.
- **Symptom.** `create-index --unique` on a table with duplicates exited with 0 after another client had replaced the index with an ordinary one. A drop alone gave an unknown outcome whose id resolved as committed.
- **Cause.** The wait polled by name, and took a missing index for a failed read.
- **Fix.** A poll that lists no index with the requested paths and uniqueness ends the call as invalid, without an id, as a failed build does. An equal definition that was created again counts, because the call is idempotent.
- **Elsewhere.** `purge` waits for a position, and `import`, `restore-table` and `delete-range` pin their table. A closure's scan had [the same mistake](closure-merges-by-replaced-index.md).
- **Test.** `create_index_succeeds_only_if_its_definition_is_ready` in `crates/slotdb/tests/api/operations.rs`.
- **Cost.** None.
