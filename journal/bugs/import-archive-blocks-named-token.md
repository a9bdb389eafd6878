# The archive of a finished import blocked a named token in other databases

- **Found by** the `links` tester, a model: `import_archive_blocks_named_token`.
- **Symptom.** Release 0.3.0 started an import and this build finished it. An import of the same rows into an unrelated database then failed for a token without `--allow-resolve`.
- **Cause.** An attempt of that release has no start key, so it counted as started everywhere, and its keys were resolved.
- **Fix.** Once such an attempt has left the state file, a window of its keys is resolved only in a database that has one of them.
- **Test.** `archived_attempt_of_release_0_3_0_needs_no_resolve_in_an_unrelated_database` in `slotdb-cli`.
- **Cost.** Up to 256 tests of keys for each window of such an attempt; not timed.
