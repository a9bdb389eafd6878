# A cut-over sealed its source and then failed

**Found by** the `recovery` tester, a model: `recovery/cutover_fails_on_own_probe`. A model's review of the causes found the damaged source,
and `operator/restore_time_before_creation` shows the case of `--time`.

**Symptom.** `restore --seal-source` sealed the source, and then refused its own probe objects in the destination, or failed on a missing
table. With a `--time` before the database's creation it restored an empty database and sealed the source.

**Cause.** The seal preceded the claim of the destination and every read of the source. Checkpoint 0 precedes every time.

**Fix.** The command probes and claims the destination, restores the source into it without publishing, reads that back and decodes the
inbox. It then seals, and copies what has changed. Probe objects do not count as content. A time before the first entry is refused. `seal`
reads the log before it closes the direct path. Each error says whether the source is sealed.

**Rejected.** Running `verify` on the source first: it reads the whole history, and damage there would block a cut-over that does not need
it.

**Test.** `a_cut_over_does_not_seal_a_source_that_it_cannot_restore`, `a_cut_over_ignores_probe_objects_and_foreign_objects`,
`a_time_before_the_first_entry_is_refused_before_any_write`.

**Cost.** The log after the newest checkpoint is replayed twice. Most tables are now copied before the seal instead of after it. Not timed.
