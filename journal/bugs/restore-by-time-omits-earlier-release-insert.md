# A restore by time lacked an insert that a node of 0.3.0 acknowledged before that time

Found by the `replicas` tester, a model: `replicas/restore_by_time_omits_earlier_release_insert`. 0.3.0 documented this, and current nodes [do not have it](successor-logs-stored-insert-late.md).

**How it showed.** A node of 0.3.0 acknowledged an insert and was killed. A current node logged it 6 s later. A restore to a time in between exited with 0 and lacked the row.

**Cause.** An unreserved name has no time, so the successor logs the insert at its own. The inbox object is deleted after its fold. An insert that was acknowledged before `--time` and one that was sent
after it, just before the takeover, therefore leave the same log, and no restore is right for both.

**Fix.** `restore` refuses such a time, and names the position that it would have selected (`legacy_inserts.rs`). It does so if, below cluster version 5, the time is over 1 s after a leader's last batch,
and the next leader writes a direct table after that time, within 1 s of its own first batch.

**Cost.** The log shows neither the release nor the folds, so the same times of 0.4.0 are refused too. That is why the first decision was not to refuse. The check reads the log from one checkpoint to the time a second time, and nothing at version 5.

**What remains.** Reads as of a time have no such check. Nor is a fold detected that a running leader of 0.3.0 made late, as without listings.

**Rejected without a run.** Letting the successor log an unreserved object at its `Last-Modified`. That repairs no log that 0.3.0 has written. It would put the store's clock
into the log times of all queued writes, also those of current nodes, so a lagging store would make a time select later writes.

**Tests.** `restore_refuses_a_time_at_which_an_insert_of_an_earlier_release_was_unlogged`; `restore_accepts_a_time_before_a_takeover_that_folded_nothing`.
They replace the expected failure, which required the row in a database at cluster version 5, where no such object can appear.
