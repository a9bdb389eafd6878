# After a full backlog, every start passed 4 GiB

The crash loop of known bug 5.1. Found by testers, models. [A running node](running-node-exceeds-memory.md) was fixed later.

**How it showed.** A node that restarted on 2 GiB of state and 2 GB of values in segments passed 4 GiB before its checkpoints had freed any state, so under a cap it never recovered. A promoted mirror's node did the same on a log of 7 GB.

**Causes.** They are two.

- Two flushes of 256 MiB ran beside the full state. A comment gave a flush twice its size, and the measurement shows nearly four times: the download, the values, the inlined batches, and the encoded archive and tables.
- Nothing bounded a replay, and no node had checkpoint duty until one had replayed everything and led. A primary's log is bounded by its leader's admission, but a mirror's is not.

**Fix.** Past 2,304 MiB of state, a node applies nothing more from the bucket, and writes a checkpoint itself. On a mirror the holder of the lease does. The limit is above the 2 GiB that a leader admits,
so a node that restarts while checkpoints fail still serves. Past 1.5 GiB of state each node runs one flush at a time, of half the size, and the layers of the first replay are at most 128 MiB.

One run each on the same stored backlog, on a busy machine, with no clients:

| | Peak, MiB | Seconds from the end of the replay to the last checkpoint |
|---|---|---|
| 0.5.0 | 4,705 | 16 |
| One flush at a time | 3,988 | 24 |
| And half the size | 3,762 | About 24 |

A semaphore of bytes for all flushes was rejected: it would also serialize them at the highest rates, where the state is small and two are needed.

**Cost.** A backlog of over 1.5 GiB drains more slowly.

**Tests.** `replay_of_a_long_log_waits_for_checkpoints` and `each_node_runs_one_flush_while_memory_is_low`. Neither measures resident memory.
