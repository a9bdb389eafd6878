# An import's progress was discarded while a database could still need it

Found by the `transfers` tester, a model. Scripts: `archive_holds_unfinished_import`, `copy_during_uninterrupted_import` and `import_outlasts_key_retention`.

**How it showed.** A resumed import exited with 0 and had resumed nothing, so `--replace` overwrote later updates:

1. after the same file was imported into another database, and the `.archive` file was deleted as the manual advises;
2. in a copy that was taken during an import that was never interrupted;
3. after a run that took longer than the retention of idempotency keys.

**Cause.** A finished import moved the open attempts of all databases to the archive, and dropped its own line if it was the only one. An expired key looked like a batch that was never sent.

**Fix.** Every import commits a start key and an end key, and no line is deleted. An attempt is open in each database that has its start key and no later end key.
It stays in the state file until its own database ends it. The start key expires first, so an import that has lost it asks for `--restart`.

Keeping every line without a start key would have made each import into a second database resolve the first one's batches, which needs `--allow-resolve`.
A token without that right tests a key with an attempt that cannot commit.

It missed copies in which the start key has expired, and attempts of release 0.3.0: see `import-resends-after-key-expiry-in-copy.md`.

**Tests.** In `slotdb-cli`: `import_into_another_database_keeps_the_progress_of_an_interrupted_one`, `copy_from_within_an_uninterrupted_import_continues_it` and
`import_whose_keys_have_expired_is_not_resumed`. `token_that_may_not_resolve_keys_imports_a_file_into_unrelated_databases` passed before too.

**Cost.** Each import takes two more commits and leaves a small file. It tests two keys for each import of the same rows into another database since its own last one. Not timed.
