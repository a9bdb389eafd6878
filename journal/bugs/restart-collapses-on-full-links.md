# A restart left the cluster at a fraction of its write rate (4.1)

Found by a tester, a model.

**How it showed.** On links of 100 Mbit/s, 900 to 8,400 of 15,000 writes/s were answered 100 s after a restart of all nodes.

**Cause.** Late nodes read slots beside their stream, scanned the log for repeated verdicts, and copied their pending writes to the inbox. The new leader did not see their lag.

**Fix.** See [catching up](../catching-up.md), which also has the measurements.

**Tests.** The simulation's module `catch_up` counts slot GETs and inbox PUTs. In `slotdb-cluster`: `replica::stream`, `stale_node_that_has_a_leader_repeats_results_and_rows_once_it_is_current` and `follower_whose_own_writes_may_be_the_queue_copies_them_to_the_inbox_later`.
`node_that_may_have_missed_a_purge_repeats_no_results_or_row_from_memory` now has a node without a leader, since one with a leader waits.

**Cost.** A node that is over 4 s behind delays repeated rejections. The pinned clients of a busy node wait about 8 s instead of 2 for the inbox if only its link to the leader is slow.
