# An import into another database deleted the progress of an interrupted one

Found by the `interfaces` tester, a model. Script: `interfaces/import_state_shared_by_databases`.

**How it showed.** An import was interrupted, and the same file was imported into a staging database. The resumed import then sent every
batch again, and `--replace` overwrote a seat that had been sold meanwhile.

**Cause.** The state file is named after the table and the rows, and any run that finished or restarted removed all of it.

**Fix.** Each attempt records its database id, and a run that finishes or restarts appends a line that ends only the attempts of its
database. The file goes once none is open. Putting the id into the file's name was rejected: an import could then not resume after a
cut-over, which changes the id and keeps the idempotency keys, nor after an upgrade of the command.

**Test.** `write_targets::import_into_another_database_keeps_the_progress_of_an_interrupted_one` in `slotdb-cli`.

**Cost.** One status request and one synced line for each import. Not timed.
