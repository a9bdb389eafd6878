# A `stale` read skipped the checks for purges and tokens

Known bug 2.1. Found by a tester, a model. Fixed.

**How it showed.** A node that was cut off from its peers and the store returned a purged value to a `stale` read, and the rows of a dropped table to a named token that was added later.

**Cause.** `Stale` was added after both checks, and each had its own list of consistencies.

**Fix.** `Consistency::get_rules` decides recency, own inserts, expiry and snapshots in one exhaustive match, and the node, its connections and the client read it.
A `stale` read has the recency of a read of the past: the node must have been current within the time that a purge takes at least.

**Cost.** A node that reaches neither a leader nor its bucket refuses `stale` reads after 4.3 s, where it served them without limit. Two promises contradicted each other here, and the one about erasure won:
a refusal costs time, and a leak cannot be undone. A mirror's nodes prove their state against their own bucket, so an outage of the primary does not affect them.

**Tests.** `node_that_may_have_missed_a_purge_answers_no_read` sends nine kinds of read at four consistencies; `token_reads_no_state_from_before_its_grant` uses a real node.
