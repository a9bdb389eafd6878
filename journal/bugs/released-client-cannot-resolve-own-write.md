# A released client with a named token could not resolve its own write

Found by the `erasure_fixes` tester, a model. Script: `erasure_fixes/released_client_cannot_resolve_own_write`.

**How it showed.** On upgraded nodes, a client of c140838 got an unknown outcome for a write that committed. `resolve` with the same token exited with 1, which means not applied.

**Cause.** A regression of 78ccecd. A node could not tell an id without a tag from one with another token's tag, so it refused both, except on the connection that wrote.

**Fix.** A tag is now a 12-bit marker and a 12-bit hash. A named token is refused a marked id with a foreign hash. It may resolve an unmarked id, and the verdict passes the
same filter as that of a key. A node also refuses an unmarked id while that id's client is connected to it with another token.

**Designs that were rejected.** A second marker in place of `da7ed1d5` would hide the ids from the retirement of writers on nodes of c140838. A tag of 16 and 16 bits leaves
48 random bits, and a collision of writer ids loses writes. Requiring `--allow-resolve` would still break released clients, which needed no right to resolve an id.

**Still open.** A named token that knows an untagged id can abort that writer's next write through another node, and learns whether its writes committed.
One in 4,096 untagged writer ids had the marker by chance, until `named-token-writes-under-foreign-id.md` replaced the marker.

**Tests.** `token_rights::named_token_resolves_untagged_ids_within_its_tables` in `slotdb-cli`, and `tag_marks_the_id_and_keeps_its_other_bits` in `slotdb-format`.

**Cost.** A token's writer ids have 56 random bits a day instead of 64. A foreign id passes the check with a probability of 2^-12 instead of 2^-16.
A connection takes one lock for each untagged writer id, and a resolve of such an id with results reads the log entry once more. Not timed.
