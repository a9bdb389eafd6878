# A committed write had exit status 1 if its output failed

Found by the `interfaces` tester, a model. Script: `interfaces/cli_output_error_after_commit`.

**How it showed.** With standard output on a full disk or a closed pipe, a committed increment exited with 1, which means "not applied".
`watch` ended without its resume position.

**Cause.** The error of the last step, printing, became the command's result. For the same reason an import, a table restore or a batched
deletion that had applied some batches exited with 1.

**Fix.** The printer of a write reports its errors on standard error and keeps the status. A command that stops between writes has status 4.
`watch` prints the position before the change that it could not print, also when a signal finds its pipe full. The existing test
`import_fails_if_its_table_is_replaced_while_it_runs` now expects 4 in place of 1.

**Test.** `exit_statuses::failed_output_keeps_the_status_of_a_write` and `failed_output_of_a_watch_names_where_to_resume` in `slotdb-cli`.

**Cost.** A script that compares the status of a failed import with 1 must also accept 4.
