# A node that had missed a purge repeated a purged write's results

Read from the code by a model; no script. Reproduced with a scripted node.

**How it showed.** A node that was cut off answered a resent write from its memory, with its results or with the row that had rejected it.

**Cause.** [The check for a missed purge](node-serves-purged-value.md) covered reads, but not verdicts.

**Fix.** Repeated verdicts use the same check. If a purge may have passed the entry, its results come from the bucket, after a read of the floor. A node that is not current repeats
a failure only if the bucket retains its entry; otherwise it closes the connection. A plain commit holds no data and is still repeated from memory.

**Test.** `node_that_may_have_missed_a_purge_repeats_no_results_or_row_from_memory` and `results_from_before_a_purge_are_not_repeated_from_memory`.

**Cost.** Two more GETs for results from the bucket. A node that has had neither a leader nor the store for 4 s repeats no results or failure.
