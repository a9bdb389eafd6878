# A burst of resolves timed out while the checkpoint was behind

Found by the `hashes` tester, a model: `hashes/resolves_time_out_on_stale_node`. Its lead was an audit on an overloaded machine that left three writes with results unresolved; that this was its cause is not shown.

**How it showed.** With PUTs of tables failing, a node was paused with 800 resolves of increments queued. Over 600 ended as unknown after 10 s.

**Cause.** A node that may have missed a purge reads results from the bucket. Only the archive has an index by position, so each lookup scanned every slot since the checkpoint.

**Fix.** Those lookups share one scan, which keeps its last 64 MiB of batches. It serves only positions after the newest checkpoint, which are always retained, and a purge clears it.

**Test.** `lookups_of_entries_after_the_checkpoint_share_one_scan`, which failed without the fix.

**Cost.** Up to 64 MiB for 20 s after a lookup.

**What remains.** A lookup before the kept batches starts the scan again. With 100 MB of log after the checkpoint, the `queues` tester, a model, still had 41 and 124 of 250 resolves time out
(`queues/shared_scan_restarts_past_64_mib`, `known_issue_lookups_in_a_large_unarchived_log_repeat_its_scan`).
