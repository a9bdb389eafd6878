# History past the retention stayed readable

Found by the `recovery` and `erasure_fixes` testers, both models: `recovery/lowered_retention_keeps_history` and `erasure_fixes/downtime_extends_history`.

**How it showed.** After the retention was lowered, older positions were readable until a checkpoint had rewritten the tables. After an outage of all nodes, they stayed so for up to its length.

**Cause.** Only the first retained checkpoint limited a read. And [a base](history-outlives-retention.md) was written only where checkpoint numbers had a gap, which an outage does not leave.

**Fix.** A node refuses a state that ended before the retention, by its present log time, and reports that limit as the oldest position. The limit moves in eighths of the retention, so a
reported position can still be read. Consecutive checkpoints over 5 minutes apart now get a base too, which deletes the values. Commands that read the bucket still read what it holds.

The first version took checkpoint 0, which has no time, for the start of an outage, so a new idle database kept writing checkpoints. An outage before the first checkpoint therefore gets no base.

**Test.** `history_past_a_lowered_retention_is_refused_before_any_checkpoint`, `past_beyond_the_retention_is_not_read_from_memory` and `history_from_before_an_outage_leaves_the_bucket_with_the_retention`.

**Cost.** A read that starts from a checkpoint before the limit also resolves the limit's position, which is cached. Not timed.
