# A check of an unfolded row missed a write

Found by the `clients` tester, a model: `clients/unfolded_check_misses_write` and `clients/keyed_retry_after_unfolded_check`.

**How it showed.** `check_unchanged` with a row of version 0 passed after another write that left the same bytes. A keyed retry of such a transaction was reported as invalid, although it was applied.

**Cause.** Each commit read the row again and checked its current version if the value was equal. That misses writes, and changes the payload once the transaction has changed the row.

**Fix.** The client remembers the position of the fold for the rows that its local reads may have returned, and the check uses that. Finding the first version by reads of history was not built: it needs retention, and cannot tell a deleted row from an absent one.

**Tests.** `check_of_an_unfolded_read_sees_a_write_of_the_same_value` and `keyed_retry_with_an_unfolded_read_gets_the_first_verdict`.

**Cost.** One read less for each such commit, and up to 65,536 remembered versions. The check fails for an older row, or for one that another client instance read. Not timed.
