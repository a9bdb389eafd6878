# A node that missed a purge served its values

Found by the `recovery` and `storage` testers, both models: `recovery/purge_skips_serving_node` and `storage/resumed_node_returns_purged_value`.

**How it showed.** `purge` succeeded, and a follower without the store, or one that had been paused, then returned a purged value to a read at an earlier
position.

**Cause.** Reads of the past needed no proof that the node was current, and only the poll of checkpoints told a node that history was gone. The command took any
error for a node that is down.

**Fix.** A read of the past needs a state that was current within 4 s, unless the next entry is younger than that; no purge finishes so soon. If that state has
a purge after the read's position, the read goes to the bucket, and reads the newest checkpoint first until one shows the purge. The command counts a node as
absent only if it does not answer `status`, and fails otherwise. Refusing everything before the purge's entry at once was rejected: it would end every watch,
since each is just before that entry.

**Test.** `resumed_node_reads_the_past_only_once_it_is_current`, `past_before_a_purge_is_read_from_memory_only_while_the_purge_cannot_have_finished`,
`a_node_that_has_missed_the_checkpoints_of_a_purge_refuses_its_history` and `a_purge_fails_while_a_running_node_cannot_confirm_it`.

**Cost.** A node that has not been current for 4 s refuses reads of the past, which it used to answer. While a purge runs, each read of history takes two more
GETs. Not timed.
