# A purge that 0.3.0 led in part reported success

Found by the `migrations` tester, a model: `migrations/purge_led_by_earlier_release_keeps_key`.

**How it showed.** A node of 0.3.0 led until the base of the purge was installed, and was then replaced. The command exited with 0, and the base had a key's text.

**Cause.** The command [probed the nodes](purge-beside-older-node.md) only before and after the erasure.

**Fix.** It also probes with each poll, and exits with 4 at the first refusal. A command that is not running, or reaches no node, during that whole term cannot know of it.

**Test.** `.ci/purge-rollback`.

**Cost.** One local read a second.
