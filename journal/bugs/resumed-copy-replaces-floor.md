# A suspended copy destroyed the database of its rerun

**Found by** the `recovery` tester, a model: `recovery/resumed_restore_replaces_floor`.

**Symptom.** A `restore` was suspended, its prefix was deleted and restored again, and the first process resumed. It replaced the floor and
the lease of the running successor, and no node could start again.

**Cause.** The publication used the version of whatever floor existed at that moment. The lease was overwritten, and tables were deleted by
names that the rerun also used.

**Fix.** A run keeps the version of its own marker and publishes by `If-Match` on it. The lease is create-only. A run deletes no copied table
([late-delete-of-killed-copy.md](late-delete-of-killed-copy.md)). It also checks its marker before each table, to stop early.

**Rejected.** Checking the marker before a delete, or deleting after the publication: the DELETE can still land after a rerun that needs the
table.

**Test.** `interruptions.rs` in `slotdb-store` pauses, kills and delays each write, and lets it continue before each write of the rerun.

**Cost.** One more GET for each table; not timed. A backup that changed its checkpoint keeps the unused tables.
