# One failed renewal of credentials stopped reads of tables (5.7)

Found by a tester, a model.

**How it showed.** With STS unavailable and a token valid for five more minutes, puts of new rows committed, and updates and gets of checkpointed rows failed.

**Cause.** Only the log's client had the cache that renews in the background. The bulk client, and Azure's renewal of a delayed request's signature, asked `object_store`, which fails a request if its renewal fails.

**Fix.** All clients of a bucket share one cache, for all three providers. A zonal bucket's clients already shared their session.

**Test.** `both_clients_keep_their_credentials_while_a_renewal_fails`. It fails the token service of AWS and Azure; for Google it checks that the cache is shared.

**Cost.** None.
