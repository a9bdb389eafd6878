# An import advised a rerun that its token could not make

- **Found by** the `links` tester, a model: `probe_tokens`.
- **Symptom.** An interrupted import said to run it again. For a named token without `--allow-resolve`, that run was refused.
- **Cause.** A resume resolves the keys of the batches, and the advice did not depend on the token.
- **Fix.** The import tests that right before its first write. Without it, both errors name a token with `--allow-resolve`, and `--restart`.
- **Rejected.** Resuming without the right. A resume must abort the batches in transit and learn which ones committed, which is what the right grants.
- **Test.** `token_that_may_not_resolve_keys_is_told_how_to_resume` in `slotdb-cli`.
- **Cost.** One more read for each import; not timed.
