# A `StrongSnapshot` position lacked the caller's own insert

Found by the `interfaces` tester, a model: `interfaces/strong_snapshot_misses_own_insert`.

**How it showed.** After a stored insert, a `StrongSnapshot` read of another table gave a position at which the row was absent, in about 3% of reads.

**Cause.** The client held a strong read only for the inserts that its query covers, although this position stands for every row.

**Fix.** Such a read waits for all earlier stored inserts of its client.

**Test.** `strong_snapshot_waits_for_the_fold_of_every_earlier_insert`.

**Cost.** The read waits for one commit. Not timed.
