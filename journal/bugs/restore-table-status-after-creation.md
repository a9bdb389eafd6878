# `restore-table` exited with 1 after it had created its table

Found by the `transfers` and `gateways` testers, which are models. Scripts: `restore_table_status_1_after_creation` and `restore_table_exits_1_after_creating_table`.

**How it showed.** With the node killed or the token revoked just after the creation, the command reported status 1, which says that no table was changed, and left an empty table.

**Cause.** Only errors of the copy of the rows counted as incomplete. A retry of the creation could also be refused after a send whose outcome was unknown.

**Fix.** From the first send of the creation on, every error has status 4 and says to run the command again, unless that send was the only one and was refused.

**Test.** `import_progress::restore_table_that_fails_after_the_creation_of_its_table_is_incomplete` in `slotdb-cli`.

**Cost.** None.
