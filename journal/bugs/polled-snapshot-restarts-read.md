# A polled watch restarted the read of its snapshot

Found by a tester, a model, on release 0.5.0.

**How it showed.** `read_change_set(timeout)` with a short timeout returned `None` for seconds, and never the client's error.

**Cause.** The timeout drops the future, and the read of a page ended with it. The request for changes already outlived it.

**Fix.** The pages of a snapshot keep their read in flight. Other scans do not: a strong first page must be current at the call that returns it, whereas a watch delivers the later changes.

**Test.** `views::snapshot_read_outlives_a_dropped_future`, with a node and without.
