# `seal` ignored the pinned database id

**Found by** the `recovery` tester, a model: `recovery/seal_ignores_pinned_id`.

**Symptom.** With `SLOTDB_DATABASE_ID` of the old database, `seal` retired its successor.

**Cause.** The bucket commands read the id and compared it with nothing.

**Fix.** All of them take `--database-id` and the variable. A seal reads the id again just before it starts, since a confirmation or a copy
can take any time.

**Test.** `a_bucket_command_refuses_another_database_than_the_pinned_one`.

**Cost.** One GET for a seal. A script that exports the live id must unset it to read a backup.
