# `restore-table` never returned, or could never complete

Found by the `recovery` tester, a model. Script: `recovery/restore_table_never_returns`, `recovery/restore_table_building_index`,
`upgrade/restore_table_refuses_format_1_rows`, `limits/restore_table_refuses_own_table`.

**How it showed.** It ran for ever with a position past the log or a damaged archive. It failed in every run at a point within a build that
later failed, for a row that only format 1 accepted (found by the `upgrade` tester), and for the table that its own killed run had created
(the `limits` tester).

**Cause.** Every unavailability counted as a replay in progress, every other error as one that a rerun cures, and the table and its mark
were two commits.

**Fix.** The position is checked first, and two refusals in a row end the command. An unfinished index that fails is named. A key before the
creation lets a rerun adopt an empty table that was created after it, and a second key ends that permission. JSON that a write cannot carry
is copied as bytes and named, with status 3; skipping the validation for an admin would change the protocol, and skipping the row would lose
it. The script `restore_table_refuses_own_table` kills the run at its first commit, which is no longer the creation, so its setup stops; the
test kills it at the creation.

**Test.** `restore_table::a_snapshot_that_cannot_be_read_ends_the_command`, `an_index_whose_build_later_failed_does_not_stop_the_copy`,
`write_targets::restore_table_adopts_only_the_table_that_its_killed_run_created` and
`json_that_only_format_1_accepted_keeps_its_text_as_bytes` in `slotdb-cli`.

**Cost.** Two more commits for each run. Not timed.
