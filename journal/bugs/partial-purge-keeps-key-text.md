# A purge at an earlier position keeps the text of keys that expired since

Found by the `purges` tester, a model: `partial_purge_keeps_key_text`. It is open. A purge without a position is not affected.

**How it shows.** An idempotency key is used before position `P` and expires after it. After `purge --before-position P`, its text is in the archive.

**Cause.** The expiry was logged by the key's text before anybody asked for a purge, and that entry is part of the history that remains.

**Options.** Neither was built.

| Option | Obstacle |
|---|---|
| Rewrite the entry | The hash chain covers it, and later slots, checkpoints and incremental backups depend on that |
| Log every expiry by its hash | A node of 0.3.0 would take the key for unexpired, so this needs a new log format. Entries that exist would keep the text. [Checkpoints already apply such an entry](restore-revives-expired-keys.md) |

**Test.** `known_issue_a_purge_at_an_earlier_position_keeps_the_text_of_a_key_that_expired_since`, which is expected to fail.
