# A named token read other tables through verdicts, and aborted other clients' writes

Found by the `limits` tester, a model. Script: `limits/token_reaches_other_tables`.

**How it showed.** A token for `scans` read a row of `payments` by resolving another client's id or looking up its idempotency key. Resolving that client's next id
aborted its next write. With one invalid token file, a removed token stayed valid; `removed-token-keeps-working.md` has that part.

**Cause.** Rights were checked on requests alone, and a resolve or a lookup names no table. Nothing tied a writer id to a token.

**Fix.** A client with a token puts 16 bits of a hash of that token into its writer ids, and a node lets a named token resolve only such ids, or the id under which the
same connection last wrote (`released-client-cannot-resolve-own-write.md` changed the tag and this rule). The responses to a named token pass a filter. It refuses a rejection from another table, hides the cause of an invalid keyed transaction,
and releases the results of a key only after it has read which tables the log entry wrote.

**Designs that were rejected.** Rewriting ids on the node would make an operator's resolve report a committed write as aborted, and would apply a resend twice
during a rolling upgrade. A table of owners on each node is empty after the failover that makes a resolve necessary. An owner in the writer's record changes the log's format.

**Still open.** Idempotency keys remain one namespace. `named-token-writes-under-foreign-id.md` has the routes that this fix left.

**Tests.** `token_rights::every_kind_of_token_is_permitted_exactly_its_operations` and `named_token_settles_its_own_writes_from_any_client_and_no_others` in `slotdb-cli`.

**Cost.** A token's writer ids have 64 random bits a day instead of 80. A foreign id passes the check with a probability of 2^-16. A named token cannot resolve the ids of
the token that it replaced. Its lookup or resolve of a key with results reads the log entry once more, and each of its responses takes a lock. Not timed.
