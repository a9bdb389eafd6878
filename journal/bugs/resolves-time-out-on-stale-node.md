# A burst of resolves timed out while the checkpoint was behind

Found by the `hashes` tester, a model: `hashes/resolves_time_out_on_stale_node`. Its lead was an audit on an overloaded machine that left three writes with results unresolved; that this was its cause is not shown.

**How it showed.** With PUTs of tables failing, a node was paused with 800 resolves of increments queued. Over 600 ended as unknown after 10 s.

**Cause.** A node that may have missed a purge reads results from the bucket. Only the archive has an index by position, so each lookup scanned every slot since the checkpoint.

**Fix.** Those lookups share one scan, which keeps its last 64 MiB of batches. It serves only positions after the newest checkpoint, which are always retained, and a purge clears it.

**Test.** `lookups_of_entries_after_the_checkpoint_share_one_scan`, which failed without the fix.

**Cost.** Up to 64 MiB for 20 s after a lookup.

## Over 64 MiB after the checkpoint

Found by the `queues` tester, a model: `queues/shared_scan_restarts_past_64_mib`.

**How it showed.** With 100 MB of log after the checkpoint, 41 and 124 of 250 resolves still timed out.

**Cause.** A lookup before the kept batches started the scan again and discarded them, while the other lookups waited.

**Fix.** The scan records the slot of each batch that it evicts. A lookup reads that slot with one GET, outside the scan's lock, and accepts it only with the recorded running hash. If the slot is deleted or a stray, it reads the archive.
Cursors into the slots were considered and not built: a cursor's resume slot advances only at a floor check, which can be 256 MiB later.

| Build | 250 resolves after 100 MB, alternate runs on a loaded machine |
|---|---|
| Without the fix | 8.6 s; 11 unknown after 10 s; 8.5 s |
| With it | 1.1 s; 1.2 s; 1.2 s |

With the fix, 800 resolves after 200 MB took 3.0 s. Every result was the committed one.

**Tests.** `lookups_in_a_large_unarchived_log_share_one_scan`, which failed without the fix, and `a_lookup_of_an_evicted_batch_reads_the_archive_if_its_slot_is_deleted_or_a_stray`.

**Cost.** Up to 10 MiB for the records, and 16 slots in flight. A lookup more than 262,144 slots before the kept batches still starts the scan again.
