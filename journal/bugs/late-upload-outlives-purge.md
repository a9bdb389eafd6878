# A resumed checkpointer uploaded purged values, and they stayed

Found by the `storage` tester, a model: `storage/resumed_checkpointer_uploads_purged_value`.

**How it showed.** A node was paused during a checkpoint's upload and resumed after a purge. Its retried PUTs landed, and a busy database kept those objects.

**Cause.** A collector listed only the names above those that it had collected, except at each 1,024th checkpoint. Collections skip checkpoints, so they could
miss that one too.

**Fix.** Every collection lists each regional directory from its start, which deletes the collector's cursors. A zonal bucket, whose listing costs as much as
all its slots, is listed every 4 minutes of log time. No check can stop the upload itself, because a process can pause between the check and the PUT.

**Test.** `the_next_collection_deletes_what_a_stale_process_uploads_after_a_purge`. The zonal interval has no test of its own.

**Cost.** One more LIST for each 1,000 table objects or fences in each collection, at most every 10 s. Not measured.
