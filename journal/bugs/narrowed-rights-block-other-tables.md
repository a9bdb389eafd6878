# Removing a token's right on a direct table blocked its clients on every other table

Found by the `gateways` tester, a model. Script: `narrowed_rights_block_other_tables`. Release 0.3.0 has it too, and its clients keep it.

**How it showed.** A client had a stored, unfolded insert when its token lost that table. From then on each of its transactions was denied, and each closure timed out.

**Cause.** A client learns of a fold by sending the insert again, which was now denied. So the insert stayed unfolded in the client, was attached to every write, and held every snapshot read.

**Fix.** After a denial the client resolves the insert's id, which needs no right on the table and never aborts a stored insert. A verdict that the token may not read shows the fold too.
A write that is denied while it has inserts attached is sent again until they are folded.

Forgetting the insert at the denial would let `wait_until_folded` and strong reads return before the fold.

**Without any write right.** Such a token may not resolve, because that would let it append to the log. Its client polls the query `IsDecided` instead, which reads the writer's record
and logs nothing. A named token may ask only for ids with its own tag. A node of 0.3.0 closes the connection at an unknown query, so the client sends one only after a denial
whose cause that release does not have. A get of the row was not built: it needs a right on the table, and an absent row may be unfolded or deleted.

**Tests.** In `slotdb-client`, `stored_insert_that_is_no_longer_permitted_is_resolved_and_blocks_no_write` and
`stored_insert_of_a_token_without_any_write_right_holds_snapshot_reads_only_until_its_fold`. In `slotdb-cli`, `token_without_any_write_right_looks_up_only_its_own_ids`.

**Cost.** A transaction that is denied an insert of its own learns that only after the client's unfolded inserts are folded.
