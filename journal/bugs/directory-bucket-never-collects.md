# A database in a directory bucket collected no garbage

Found by the `purges` tester, a model: `purges/directory_bucket`.

**How it showed.** A node started with an S3 Express directory bucket as `--bucket`. Every collection failed, and a purge never ended.

**Cause.** Collection lists with `start-after`, which such a bucket refuses. The probe at start-up lists without it.

**Fix.** A node and `slotdb doctor` refuse such a bucket by its name. The manual only ever offered it as a zonal bucket. The bucket commands still open it, so a database can be copied out.

**Test.** `a_directory_bucket_is_refused_as_the_main_bucket`.

**Cost.** None.
