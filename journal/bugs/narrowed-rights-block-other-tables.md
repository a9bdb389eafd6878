# Removing a token's right on a direct table blocked its clients on every other table

Found by the `gateways` tester, a model. Script: `narrowed_rights_block_other_tables`. Release 0.3.0 has it too, and its clients keep it.

**How it showed.** A client had a stored, unfolded insert when its token lost that table. From then on each of its transactions was denied, and each closure timed out.

**Cause.** A client learns of a fold by sending the insert again, which was now denied. So the insert stayed unfolded in the client, was attached to every write, and held every snapshot read.

**Fix.** After a denial the client resolves the insert's id, which needs no right on the table and never aborts a stored insert. A verdict that the token may not read shows the fold too.
A write that is denied while it has inserts attached is sent again until they are folded.

Forgetting the insert at the denial would let `wait_until_folded` and strong reads return before the fold.

**Still open.** A token without any write right may not resolve, so its client's snapshot reads stay held. Permitting that would let a read-only token append to the log.

**Tests.** In `slotdb-client`, `stored_insert_that_is_no_longer_permitted_is_resolved_and_blocks_no_write`, and
`known_issue_stored_insert_of_a_token_without_any_write_right_holds_snapshot_reads` for the rest.

**Cost.** A transaction that is denied an insert of its own learns that only after the client's unfolded inserts are folded.
