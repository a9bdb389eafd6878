# A retry returned results that had left the retained history

Found by the `purges` tester, a model: `retry_returns_expired_results`.

**How it showed.** 90 s after a commit, with a retention of 5 s, a retry and a resolve returned its results, with the key of a deleted row. A lookup on the same node reported them as lost.

**Cause.** [The check of the retention](expired-history-stays-readable.md) covered reads, but not repeated verdicts, whether from memory or from the bucket.

**Fix.** Both use that check. A node that is not current applies it as of its last entry, because it may have missed a longer retention.

**Test.** `results_beyond_the_retention_are_not_repeated_from_memory` and `a_retry_and_a_resolve_report_results_past_the_retention_as_lost`.

**Cost.** That of a read of history, for such a retry. Not timed.
