# `seal` accepted a backup, and a database of an earlier release

**Found by** the `operator` tester, a model: `operator/seal_source_seals_backup` and `operator/interrupted_seal_stops_old_release`.

**Symptom.** `restore --seal-source` from a backup sealed the backup and left the live database writable. On a database of format 2, even an
interrupted seal made its nodes exit as damaged.

**Cause.** Neither command checked what its source was. The closed abort list has the present format.

**Fix.** Both are refused before any write, with the step to take instead. A database that an earlier release has sealed is still accepted.

**Rejected.** Writing the list and the seal in the older format: release `8ce7442` has no seal.

**Test.** `a_backup_and_a_database_of_an_earlier_format_are_not_sealed`.

**Cost.** One more read of the log after the newest checkpoint; not timed.
