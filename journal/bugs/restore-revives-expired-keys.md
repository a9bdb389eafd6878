# A restore revived idempotency keys that had expired during a purge

Found by the `purges` tester, a model: `restore_revives_expired_keys`. [The hashing of keys](purge-keeps-keys.md) introduced it, and no release has it.

**How it showed.** Keys expired while a purge ran, and a backup from an earlier position was restored. The copy had verdicts for those keys for ever, and answered a new use as committed without applying it.

**Cause.** An entry expires a key under the name that the leader's checkpoint has, but the hashing pass is not logged. A replay from an earlier checkpoint removed only the hash, and its tables had the text.
The base of a queued purge is such a replay too. In the other direction, an expiry by text over a hashed base removed the record but could leave the hashed time, which then expired the key a second time.

**Fix.** A checkpoint applies an expiry under either name to both, for the record and for its time. It finds the text of a hash in the replayed entries, and among the times that they consume.
The options were compared by reasoning:

| Option | Result |
|---|---|
| A replay stops at each hashed expiry, and finishes the pass | Reads every key, and every caller must cooperate |
| Checkpoints keep the tombstone under the hash | A second lookup for each present key, and garbage that nothing removes |
| **Remove both names** | Chosen. The format is unchanged, and only the expired times are read |

Reads over memory layers already checked both names. A direct table's tombstone is never removed or logged by its hash, and a row under the text hides it.

**Test.** `every_replay_across_a_hashing_checkpoint_has_the_idempotency_keys_of_the_leader` and `an_expiry_of_an_earlier_release_removes_the_hashed_time_from_the_base_of_a_purge`.
The simulation has no restores, and so had missed it. A run with a hashed expiry now ends with a replay of its log, which is compared with the model.

**Cost.** In a database that has been purged, a checkpoint with expiries reads the times of one millisecond, or all that it consumes if an expiry is hashed. Not timed.
