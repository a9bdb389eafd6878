# A cut-over into a directory bucket sealed the source

Found by the `migrations` tester, a model: `migrations/cutover_into_directory_bucket`.

**How it showed.** `restore --seal-source` exited with 0, and no node started on the result.

**Cause.** Only a starting node refused a directory bucket.

**Fix.** `restore` refuses it before any write. A backup may still be in one, since no node runs there.

**Test.** `a_restore_into_a_directory_bucket_is_refused_before_the_seal`.

**Cost.** None.
