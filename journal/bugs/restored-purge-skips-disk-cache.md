# A node confirmed the purge of a restored database while its disk cache had the value

Found by the `migrations` tester, a model: `migrations/restored_purge_skips_disk_cache`.

**How it showed.** A backup from the middle of a purge was restored. A node cached the deleted value, was down while the purge repeated, and kept it.

**Cause.** The cache had recorded the generation of that purge in the source. A database without a finished purge did not replace the record.

**Fix.** A starting node passes its generation to the cache also if that is 0, so the record belongs to the process that wrote the pages.

**Test.** `the_disk_cache_is_erased_for_a_generation_that_an_earlier_database_had`.

**Cost.** A cache directory that moves from a purged database to an unpurged one starts empty.
