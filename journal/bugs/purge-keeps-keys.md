# A purge kept the keys of deleted direct rows, and idempotency keys

Found by the `limits` tester, a model: `limits/purge_keeps_deleted_keys`. The `user` tester, a model, reported the idempotency keys without a script.

**How it showed.** A row of a direct table had an email address as its key. After its deletion and a purge, the address was in tables and checkpoints.

**Cause.** A tombstone and an idempotency record are stored under the key itself, and both must keep answering for it.

**Fix.** A pass of the purge moves them to a hash of the key, in the checkpoints only, and the reader of such a checkpoint looks an absent key up again by its hash.
Both lookups use one checkpoint, so no rewrite can fall between them. The options were compared by reasoning:

| Option | Result |
|---|---|
| Remove the records | Keeps format 3, but a repeated insert revives the row, and a repeated payment applies twice |
| Hash every key when it is written | Format 4 for every database, a degraded upgrade, and a pass for the old keys all the same |
| Let the leader log each replacement | Each entry has the text, so `--before-position` would retain it |
| Hash in format 3 | A leader of 0.3.0 would find no record |
| **Hash in checkpoints, and give only those version 4** | Chosen. A database that has no such purge stays in format 3, and an old node stops at the envelope |

The hash has no secret, because the database must be able to tell whether a given key was used, and a secret in the bucket would hide nothing from its reader.

Three other places had the same text, or relied on it:

- The expiry of an idempotency key logs it. So the queue waits at a key from before the purge until that is hashed, and then logs the hash.
- The queue's range tombstone could end at a key, and is in the catalog. It now ends at a time.
- A scan hid a client's unfolded insert behind the tombstone in its range. It now looks those keys up.

The first version failed simulation seeds 1507 and 1734: a key had expired under its hash, but the leader used a record that it had loaded before, because its watch saw no write of the text.
A load of an idempotency key now watches both names.

**Test.** `a_loaded_idempotency_record_is_not_used_after_its_hash_has_expired` and the rest of `hashed_keys.rs` of `slotdb-txn` and of `slotdb-cli`, with the fixture `format-4`; `a_purge_erases_every_bucket_and_cache_and_survives_a_killed_leader`;
`a_purge_at_an_earlier_position_hashes_the_keys_of_its_base_and_only_that_raises_the_version`.

A model then tried it on real processes: with killed nodes, expiring keys, `--before-position`, full and incremental backups, restores, as-of reads, watches and nodes of 0.3.0.
No row revived and no write repeated. `restore-table` copies no tombstones, as before. A later tester found that [a restore revived expired keys](restore-revives-expired-keys.md).

**Cost.** A purge takes one more checkpoint, and twice reads the keys of the direct tables and the idempotency keys. Afterwards, each lookup of an absent key in those takes a SHA-256
and a second probe of the filters. Not timed. A purge during an upgrade [is refused](purge-beside-older-node.md).
