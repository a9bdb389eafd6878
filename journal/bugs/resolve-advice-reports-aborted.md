# The advised resolve reported a committed keyed write as aborted

Found by the `interfaces` tester, a model. Script: `interfaces/resolve_hint_reports_aborted`.

**How it showed.** A repeat of a committed payment, or a resolve of its key, timed out. Resolving the id in that error, as its message
advised, gave `aborted`. In the other direction, that `aborted` did not abort the key.

**Cause.** The id named one send, whereas the write is every send with its idempotency key.

**Fix.** The error's id is a `WriteId`, which carries the key, also in its text. `resolve_intent` aborts the send and, if that was not the
key's first use, resolves the key. Programs that follow the documented pattern get the right verdict unchanged, in every language. A
separate field for the key would have left them wrong. Only looking the key up would leave an earlier send free to commit after `aborted`.

The `client_fixes` tester showed that the rejected attempt of a closure still resolved to `rejected` beside a committed retry
(`client_fixes/resolve_denies_committed_closure`). The key is now resolved after any rejection: `closures::id_of_a_rejected_attempt_gives_the_verdict_of_its_key`.

**Test.** `failover::id_of_an_unknown_repeat_or_resolve_gives_the_verdict_of_its_key` in `slotdb`.

**Cost.** A second commit to resolve an unapplied keyed send, after which the key is aborted. A Rust program that stores the id as an
`IntentId` must change. Not timed.
