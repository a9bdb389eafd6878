# A purge at an earlier position kept the text of keys that had expired since

Found by the `purges` tester, a model: `partial_purge_keeps_key_text`. A purge without a position was not affected.

**How it showed.** An idempotency key was used before position `P` and expired after it. `purge --before-position P` exited with 0, and the text was in the archive.

**Cause.** The expiry was logged by the key's text before anybody asked for that purge, and the entry is part of the history that remains.

**Fix.** It has two parts.

- From a database's first purge on, every expiry is logged by the key's hash. [Checkpoints already applied such an entry](restore-revives-expired-keys.md) to both names.
  The leader first waits for a checkpoint of version 4, which 0.3.0 cannot open. That checkpoint stores the position of the last expiry by text.
- At its end, the command asks a node whether the history starts before that position, with a key from up to `P`. It then exits with 4 and names the position, which never moves.

A consumed time keeps its text until the next checkpoint, because the entry removes only its hash. So a successor skips a time whose hash has a later tombstone in memory.
It would otherwise expire the key's next use.

The options were compared by reasoning:

| Option | Result |
|---|---|
| Rewrite the entry | The hash chain covers it, and later slots, checkpoints and incremental backups depend on that |
| Log hashes in every database | A node of 0.3.0 would take the key for unexpired. Only a purge proves that the upgrade is over |
| Log a range tombstone around the key, which 0.3.0 can decode | Its bounds must exclude the neighbouring keys, so they show much of the text. Each would stay in the catalog |
| Refuse before the purge starts | The values and conflicts would stay too, and 0.3.0 documents this command for deleting conflicts |
| Only report it | Where keys expire all the time, every position has such a key, so the option would never succeed |
| **Log hashes after the first purge, and report the entries before it** | Chosen |

**What remains.** No text leaves an entry that exists. The Rust client's `start_purge` does not make the command's check. An expiry of format 1 has no range tombstone, so the check misses it.

**Tests.** `a_purge_at_an_earlier_position_succeeds_only_without_the_text_of_an_expired_key` in `slotdb-cli`. In `slotdb-txn`, `keys_from_after_a_purge_expire_once_and_without_their_text`,
`no_key_expires_after_a_purge_until_the_earlier_release_cannot_open_the_checkpoint` and `the_check_of_a_purge_names_the_last_expiry_that_has_the_text_of_an_earlier_key`.

**Cost.** With a retention of keys, a partial purge exits with 4 until its position passes the first purge, and any purge leads to version 4. Keys expire up to two checkpoints late, once.
In a purged database an expiry takes two more SHA-256, and a repeated key one. Not timed.
