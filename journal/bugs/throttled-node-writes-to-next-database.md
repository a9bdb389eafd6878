# A throttled node of a deleted database overwrote the next one in its prefix

Found by a tester, a model.

**How it showed.** Every request of a node got 503 for 15 s, while its prefix was deleted and reused. It then overwrote the new database's log, checkpoints and floor.

**Cause.** [The guard](paused-node-writes-to-next-database.md) counted a throttled request as an answer. By the same mistake, one successful GET ended an outage of all writes.

**Fix.** An outage starts when an attempt is sent, and only a success ends it. Writes have one of their own.

**Wrong guess.** The first fix added 503 to the failures that the guard counts. A tester, a model, then showed the same loss with timeouts, which drop an attempt without a result, and with 409.

**Tests.** `throttled_node_of_a_deleted_database_writes_nothing_to_the_next_one`, and the model `prefix_reuse.rs`.

**Cost.** Once every write has failed for 6 s, a GET precedes each further attempt until one succeeds. A follower whose last write was rejected, as in a lost election, sends one before its next write, which adds a round trip to its takeover. That was not timed.
