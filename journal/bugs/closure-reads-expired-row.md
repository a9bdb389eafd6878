# A closure returned a hold that had expired long before

Found by the `history` tester, a model. Script: `history/closure_reads_expired_row`.

**How it showed.** After a restart of all nodes, or while no leader could write, a read-only closure that read another row first returned a
hold 5 to 14 s after its expiry.

**Cause.** A read waits for the log only if a row that it returns is overdue. Later reads at its position are as-of reads, which never wait.
The later pages of a scan had the same gap.

**Fix.** A `StrongSnapshot` read, and a scan that will be continued, look at the expiry queue if their log time is over 500 ms old, and wait
if any expiry is overdue. Always waiting would have cost an idle database a commit for each closure, and stopped closures while there is no
leader.

The `client_fixes` tester showed that a `local` closure still returned the hold (`client_fixes/local_closure_reads_expired_row`). Its first read is now
`StrongSnapshot` too, which costs it a barrier.

**Test.** `closures::snapshot_with_an_overdue_expiry_waits_for_the_log` in `slotdb`.

**Cost.** One seek in the expiry queue for such a read on an idle database. Without a leader, an overdue row in any table makes these reads
wait. Not timed.
