# `restore-table` into a long name could not finish through a node of 0.3.0

Found by the `runbooks` tester, a model. Script: `runbooks/restore_table_long_name_on_old_node`.

**How it showed.** With a name of 128 bytes, every run exited with 4 and left the table without its indexes.
The fix in `restore-table-indexes-later-table.md` introduced this.

**Cause.** Such a node refuses a pinned name for its size before it looks at the separator. The command sent the plain name only after the second error.

**Fix.** It recognizes both errors, which are all that the release has for a name.

**Test.** `pinned_table::tests::both_name_errors_of_release_0_3_0_are_recognized` in `slotdb-cli`.

**Cost.** None.
