# A purge that 0.3.0 led in part reported success

Found by the `migrations` tester, a model: `migrations/purge_led_by_earlier_release_keeps_key`.

**How it showed.** A node of 0.3.0 led until the base of the purge was installed, and was then replaced. The command exited with 0, and the base had a key's text.

**Cause.** The command [probed the nodes](purge-beside-older-node.md) only before and after the erasure.

**Fix.** It also probes with each poll, and exits with 4 at the first refusal.

**Without a waiting command.** With the command killed before that term, `purge --before-position` at the purge's position exited with 0, and five objects had the text. Now the bucket shows it:

- Before the base is installed, a checkpointer that finds a later stage with an unfinished hashing pass returns the purge to its first stage.
- After that, the history starts at a checkpoint whose pass has not reached the position. The command asks for that at its end, and exits with 4.
  Such a purge is not repeated by itself, because nodes clear their disk caches only once for each position.

**Test.** `.ci/purge-rollback`, and `a_purge_that_an_earlier_release_has_advanced_hashes_its_keys_or_fails_its_check`.

**Cost.** One local read a second, and a read of two checkpoints at the end.
