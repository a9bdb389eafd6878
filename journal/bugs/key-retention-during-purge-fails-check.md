# A purge exited with 4 if keys first got a retention while it ran

Found by the `queues` tester, a model: `queues/key_retention_during_purge_exits_with_4`. [The purge's check](partial-purge-keeps-key-text.md) introduced it.

**How it showed.** The command said that the text of keys remained, although none did. The purge that it advised succeeded.

**Cause.** `end_text_expiries` records the last expiry as one by text. Only keys that were stored by their text waited for that record, so a hashed one could expire before it.

**Fix.** After a purge's request, every expiry waits for the record. The first checkpoint that hashes a key also stores it, since that one has version 4 anyway, so a later
retention takes effect without a wait. The check is unchanged.

Storing the record early is not enough by itself: a restore of a purge's base has hashed keys without it.

**Tests.** `a_full_purge_passes_its_check_if_keys_first_get_a_retention_meanwhile` and `a_full_purge_passes_its_check_if_the_hashed_keys_of_a_restored_base_expire_meanwhile`.

**Cost.** In such a restored database, hashed keys too expire up to two checkpoints late, once.
