# A backup reported success outside the bucket that was named

**Found by** the `upgrade` and `storage` testers, both models: `upgrade/backup_lands_in_the_source_bucket` and
`storage/copy_to_memory_succeeds`.

**Symptom.** With a virtual-hosted endpoint, the backup landed in the source's bucket. With `--to memory` it vanished with the process, and
`--seal-source` still sealed the source.

**Cause.** `object_store` ignores the bucket name with such an endpoint, which the destination inherited. `memory` was accepted as any
bucket URL.

**Fix.** `validate_destination` requires a bucket URL, and refuses another bucket name on the source's virtual-hosted endpoint, whether that
comes from a flag or from the environment.

**Test.** `a_destination_that_is_not_the_named_bucket_is_refused`.

**Cost.** No request.
