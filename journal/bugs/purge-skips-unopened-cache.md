# A purge left the file of a disk cache that had failed to open

Found by the `upgrade` tester, a model: `upgrade/purge_skips_unopened_disk_cache`.

**How it showed.** A node restarted, could not size its cache file, and ran without it. `purge` succeeded, and the file still had the value.

**Cause.** The fallback was the plain client, which has no copies to erase.

**Fix.** The fallback deletes the file at a purge. The node does not confirm the erasure until that has succeeded.

**Test.** `an_erasure_deletes_a_cache_file_that_could_not_be_opened`.

**Cost.** None.
