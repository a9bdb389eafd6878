# An import skipped rows in a later copy of the database

Found by the `copy_fixes` tester, a model. Script: `copy_fixes/import_skips_rows_after_two_copies`.

**How it showed.** An import was interrupted, and finished after a cut-over. A new import of the file into a copy of the successor exited
with 0 and omitted the first 5,000 rows. The fix in `import-state-shared.md` introduced this.

**Cause.** The successor ended the attempts only under its own id, so the first database's attempt stayed open, and the copy had its keys.

**Fix.** A run ends each attempt of another database with an idempotency key, which later copies inherit.

**Test.** `write_targets::import_that_a_successor_finished_is_not_resumed_in_a_later_copy` in `slotdb-cli`.

**Cost.** One lookup for each recorded attempt. Not timed.
