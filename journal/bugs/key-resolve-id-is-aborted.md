# The id of a named token's resolve of a committed key was reported as aborted

Found by the `gateways` tester, a model. Script: `resolve_key_id_is_reported_aborted`. It came with the fix of `named-token-writes-under-foreign-id.md`, and was in no release.

**How it showed.** `resolve_key` of a committed payment timed out in a 0.3.0 client, and `resolve_intent` of its id said `aborted`. Without a fault, one id had two verdicts.

**Cause.** A node logged the resolve under an alias, so that no later request under the id could repeat a foreign verdict. The id itself was never in the log, and could be aborted.

**Fix.** The alias is gone. A node checks each verdict that it repeats to a named token, from a writer's record or from a key, as that of a key, unless the log entry has the same id.
A resolve is then refused. A write is never refused its commit, and loses only the results. The cause of an invalid transaction goes to its own token or writer.

**Designs that were rejected.** Logging the id after the alias's verdict was checked leaves a commit's time in which the id can still be aborted. A separate range of ids for resolves does not cover 0.3.0 clients.

**Tests.** In `slotdb-cli`, `token_ids::id_of_a_key_resolve_has_the_verdict_of_the_key` failed before. `repeats_of_own_writes_keep_their_verdicts_after_a_drop` guards a token's own verdicts.
`named_token_gets_no_verdict_of_a_foreign_key_by_repeating_the_id_of_its_resolve` expected the id to be unused, and now expects a refusal or a commit without results.

**Cost.** A named token's repeated rejection or results leave the node's thread. If their entry is no longer in memory, the check reads it from the bucket. Not timed.
