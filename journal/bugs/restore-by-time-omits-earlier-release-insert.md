# A restore by time lacks an insert that a node of 0.3.0 acknowledged before that time

Found by the `replicas` tester, a model: `replicas/restore_by_time_omits_earlier_release_insert`. **Not fixed.** 0.3.0 documented this, and current nodes [do not have it](successor-logs-stored-insert-late.md).

**How it showed.** A node of 0.3.0 acknowledged an insert and was killed. A current node logged it 6 s later. A restore to a time in between exited with 0 and lacked the row.

**Cause.** An unreserved name has no time, so the successor logs the insert at its own.

**Why `restore` cannot fix it.** The inbox object is deleted after its fold, and the entry has only its batch's time. An insert that was acknowledged before `--time` and one that was sent
after it, just before the takeover, therefore leave the same log. The restore must have the first and not the second.

**Rejected without a run.**

- Refusing such times. The log does not show which entries came from the inbox, so that would refuse the times before any takeover whose leader then wrote a direct table.
- Letting the successor log an unreserved object at its `Last-Modified`. That repairs no log that 0.3.0 has written, only an upgrade directly after a crash. It would put the store's clock
  into the log times of all queued writes, also those of current nodes, so a lagging store would make a time select later writes.

**Test.** `known_issue_restore_by_time_omits_an_unlogged_insert_of_an_earlier_release`.
