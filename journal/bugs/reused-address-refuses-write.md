# A client refused a write before it had tried its learned nodes (5.8)

Found by a tester, a model.

**How it showed.** A node of another database took the client's only given address. A write was refused, although two learned nodes served the database.

**Cause.** One round of denials at the given addresses failed the waiting requests, and learned nodes are tried only after that round.

**Fix.** A denial counts once an attempt to each learned node has failed. A seal counts at once, since it comes from the client's own database.

**Test.** `denial_at_the_given_address_fails_a_write_only_after_every_learned_node_has_failed`.

**Cost.** A denial that every node gives, such as of a revoked token, arrives a round of handshakes later. See also [the regression](silent-learned-node-delays-denial.md).
