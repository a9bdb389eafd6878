# The id in `create_index`'s unknown outcome stopped resolving

- **Found by** the `buyers` tester, a model, from the code. The test reproduces it.
- **Symptom.** After a later write of the same client, resolving the id failed with "its verdict is no longer retained".
- **Cause.** A client keeps an unknown outcome resolvable by taking a new writer id. Here it had the verdict and only the wait for the build failed, so its next write confirmed the verdict.
- **Fix.** It takes a new writer id at the verdict of an index's creation. At the failure of the wait it would be too late for writes during the build.
- **Test.** `later_writes_keep_the_unknown_outcome_of_create_index_resolvable` in `crates/slotdb/tests/api/operations.rs`.
- **Cost.** One writer record for each `create_index`.
