# A named token wrote and read under another client's id

Found by a model that read the fix of `named-token-reaches-other-tables.md`. It has no script.

**How it showed.** A token for one table sent a write under another client's used intent id, and got that client's results. With an ordinary client, a token that was refused
the verdict of a foreign key resolved the id of that resolve, and got the results.

**Cause.** A node checked the tag only for resolves. It could not do so for writes, because one in 4,096 ids of released clients looked tagged. A resolve of a key gives its own
intent id the key's verdict, and that id has the token's tag.

**Fix.** A client with a token numbers its intents from 2^40, which no released client reaches, so all 24 bits of the tag are hash. A named token may use such an id only with its
own tag, also in an attached insert. A verdict that a node repeats is checked as that of a key; an alias for the id was tried first (`key-resolve-id-is-aborted.md`).

**Still open** for the ids of 0.3.0 clients: neither the id nor the stored record names a token. A node refuses such an id only while its client is connected to it with another token.

A second reader, a model, found that this rules a fix out only for an id that was first used through a node of 0.3.0. Nobody can know an id's 80 random bits before its first write,
so that entry could bind it to its token, and such a client takes a new id each day. It was not built: it needs the token's tag in the log, the writer record, the inbox and the
messages to the leader, and a load of the record before each check.

**Tests.** In `slotdb-cli`, `token_ids::named_token_neither_writes_nor_reads_under_the_id_of_another_client` and
`named_token_gets_no_verdict_of_a_foreign_key_by_repeating_the_id_of_its_resolve`, which failed before. `known_issue_named_token_aborts_the_next_write_of_an_earlier_client` shows the rest.

**Cost.** The sequence numbers of a client with a token encode in up to 5 more bytes. Not timed.
