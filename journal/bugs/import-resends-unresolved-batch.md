# An import sent a committed batch again when it could not resolve it

Read from the code by a model. It had no script.

**How it showed.** A proxy dropped the response to a batch, a client updated one of its rows, the writer ids were retired, and the node
restarted from a checkpoint. `import --replace` then overwrote the update. The fix in `import-replace-never-finishes.md` introduced this.

**Cause.** Resolving an id whose verdict is no longer retained fails as invalid input. `PinnedTable` returned that error as the
transaction's own, and the import sends an invalid batch again in parts, under new keys.

**Fix.** After any failed resolve the outcome stays unknown, also for `restore-table` and `delete-range --batch-size`.
The import exits with 4, and the next run finds the batch by its key.

**Test.** `import_progress::batch_whose_outcome_cannot_be_resolved_is_not_sent_in_parts` in `slotdb-cli`.

**Cost.** None.
