# `verify` passed a damaged abort list, and blamed the retention for a missing object

**Found by** the `recovery` tester, a model: `recovery/verify_skips_abort_list` and `recovery/verify_blames_retention`.

**Symptom.** Every node stopped on `aborts/0` while `verify` exited with 0. For a missing archive object of a running database it scanned
the log ten times and advised a longer retention.

**Cause.** `verify` read neither `aborts/` nor `zonal-buckets/`. Any newer checkpoint counted as proof that a missing object had been
collected.

**Fix.** `verify` reads both directories. An object that is missing again for a checkpoint that was read after its first miss is lost, since
garbage collection deletes nothing that a later checkpoint needs. `retry_if_collected` and the history scanner apply that rule.

**Test.** `verify_names_each_kind_of_object_unless_a_node_works_without_it`, `verification_names_a_damaged_zonal_bucket_url`,
`an_object_that_a_later_checkpoint_needs_is_missing_and_not_collected`.

**Cost.** Two listings and a few GETs for each `verify`; not timed.
