# Finishing an import in a source discarded its progress in a restored copy

Found by the `runbooks` tester, a model. Script: `runbooks/import_copy_loses_progress`.

**How it showed.** An import was interrupted, the database was copied, and the import finished in the source. Resumed in the copy with
`--replace`, it wrote all 150,000 rows again, over later updates, and exited with 0.

**Cause.** A finished run ended its database's attempts for every database, and deleted the state file once none was open. The copy had
inherited their batches, and its own attempts had been planned on top of them.

**Fix.** An end is one idempotency key and one line, and applies only to the database and its later copies. The line is stored after the key
commits, so a run that is killed in between is still resumed. The lines of an interrupted import stay, in an archive file.

**Designs that were rejected.** Deleting the file once every database in it has finished fails a copy that has not run the import yet.
Leaving the lines in the state file would make the command of c140838 skip the rows of a new import.

**Tests.** `import_progress::import_that_ends_in_a_source_is_resumed_in_its_earlier_copies_only` in `slotdb-cli`, and
`import_that_is_killed_while_it_ends_its_attempts_is_resumed` for the order of key and line.

**Cost.** An interrupted import takes one more commit and leaves a small file. A later import of the same rows into an unrelated database
resolves its attempts, so it needs a token that may resolve keys, or `--restart`. Not timed.
