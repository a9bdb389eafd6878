# A read as of a time omitted a late insert of 0.3.0 (2.11)

Found by a tester, a model, as the rest of [the same bug of `restore`](restore-by-time-omits-earlier-release-insert.md).

**How it showed.** A node of 0.3.0 acknowledged an insert and was killed, and its successor logged it seconds later. A read as of a time in between lacked the row.

**Cause.** Only `restore` had the check. That check also accepted a time if the log ended during the takeover, before the fold.

**Fix.** `check_legacy_inserts` moved to `slotdb-history`, and both call it. A node's memory does not record takeovers, so a time whose state is below cluster version 5 and has a direct table is always read from the history.
If the log ends during the takeover, the time is refused as unavailable until the inbox is empty.

**Tests.** `read_and_restore_refuse_a_time_at_which_an_insert_of_an_earlier_release_was_unlogged`, `read_and_restore_accept_a_time_before_a_takeover_that_folded_nothing`.

**Cost.** The first read of such a time scans the log from a checkpoint. The same times of 0.4.0 are refused too. Nothing changes from version 5 on.

**What remains.** A fold that a running leader of 0.3.0 made over 2 s late leaves the same log as a timely one, so nothing can detect it.
