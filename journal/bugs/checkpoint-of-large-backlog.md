# The checkpoint of a large backlog never finished, or exceeded the memory

Found by the `stress` tester, a model. Script: `stress/checkpoint_on_slow_link_never_finishes`,
`stress/checkpoint_of_backlog_exceeds_node_memory`.

**How it showed.** At 100 Mbit/s no checkpoint of a 1.5 GiB backlog was published, so writes stayed refused. On a fast link the attempt took
over 4 GiB.

**Cause.** One checkpoint took every sealed layer and uploaded all of its archive objects at once. Each upload then ran slower than its
timeout assumes, and one failure discarded everything.

**Fix.** A checkpoint takes the oldest layers up to 256 MiB, and at most four archive objects are encoded and uploaded at a time.

**Test.** `protocol::a_large_backlog_is_published_in_several_checkpoints` in `slotdb-store`. Only the scripts cover the limit on uploads.

**Cost.** A backlog needs more checkpoints, each with its own tables. The effect at capacity was not timed.
