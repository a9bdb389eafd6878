# An import that wrote no row exited with 4 and blocked the next run

- **Found by** the `drivers` tester, a model: `drivers/denied_import_exits_with_4`.
- **Symptom.** `import --replace` with an insert-only token advised `--allow-resolve` or `--restart`. A token with `write` was then refused until it passed `--restart`. An import whose batches were all rejected did the same.
- **Cause.** Every error after the attempt was recorded counted as incomplete, and the attempt stayed in the state file.
- **Fix.** After an error no batch starts, and those in flight are awaited until one commits or has an unknown outcome. If none does and the run resumed no row, its line is removed from the state file and the status is 1.
- **Test.** `import_progress::failed_import_is_incomplete_only_if_it_may_have_written_a_row` in `slotdb-cli`.
  `token_that_may_not_resolve_keys_is_told_how_to_resume` expected 4 of imports that wrote nothing. It has the same assertions, on imports that commit their first batch.
- **Cost.** Such a failure is reported only after the verdicts of the batches in flight.
