# A throttled node of a deleted database overwrote the next one in its prefix

Found by a tester, a model.

**How it showed.** Every request of a node got 503 for 15 s, while its prefix was deleted and reused. It then overwrote the new database's log, checkpoints and floor.

**Cause.** [The guard](paused-node-writes-to-next-database.md) counted a throttled request as an answer. By the same mistake, one successful GET ended an outage of all writes.

**Fix.** Only a result from the object counts as an answer, and 6 s of failed writes need the check by themselves.

**Tests.** `throttled_node_of_a_deleted_database_writes_nothing_to_the_next_one`, and the model `prefix_reuse.rs`.

**Cost.** Once every write has failed for 6 s, a GET precedes each further attempt until one succeeds.
