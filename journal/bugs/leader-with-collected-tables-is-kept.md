# A leader that could not read checkpoints was kept after its tables were collected

Found by the `orders` tester, a model: `orders/leader_without_checkpoint_reads_is_kept`. Release 0.3.0 has it too.

**How it showed.** Only the leader's GETs of `checkpoints/` failed. After 90 to 230 s, writes of uncached rows timed out beside two healthy followers.

**Cause.** A failure to open checkpoints counted only with full memory. The probes of the floor and of a table succeeded.

**Fix.** A checkpoint's reader records that a table is missing, which counts like full memory, in every role.
Not chosen: counting every failed load. Loads and opens also fail together in an outage of the whole store, after which a follower could depose the leader.
If no node can read the newest checkpoint, none publishes another, so no table in use is collected.

**Tests.** `leader_that_cannot_read_checkpoints_is_replaced_once_its_tables_are_collected` failed before. The shared fault is in `checkpoint_that_no_node_can_read_deposes_nobody`.

**Cost.** No request. If the newest checkpoint is damaged and a table is lost too, each node that reads that table is not ready.
