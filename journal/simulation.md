# Simulation and model checking

## Problem

The promises must hold under any order of crashes, pauses and late PUTs. A run on real processes tries a
few hundred faults an hour and cannot be replayed. The rules for deduplication, the inbox, reads and
changing windows had been checked only by reasoning.

## Choices

| Question | Options | Choice |
|---|---|---|
| Runtime | `turmoil` around the Tokio driver; an event loop around the sans-I/O core | The event loop. It can pause a node between two store requests. The price is that the driver and the engine are not simulated. `turmoil` was not tried |
| Judge | Search the clients' history for a linearization; derive the log from the bucket and check each response against it | The second. Every response carries a position, so a check is a lookup, and it fails at the event that broke the promise |
| Model check | An abstract model in `stateright`; a search over the real state machines | The real ones, since they are `Clone + Hash`. The search is 30 lines and needs no second description of the protocol |

A seed takes about 35 ms of one core and 11 s of simulated time. Deleting slots one at a time would have
multiplied the model's states by the subsets of the collectable slots, so a deletion happens only just
before a request for that slot, which is the only way to observe it. The searches in CI have 6,000 to
804,000 states each. The largest in the long mode (3 processes, window 2, 11 slots) has 3,338,278.

## Bugs found

None lost or duplicated an acknowledged write in an intact bucket. The model check found no violation.

| Found by | Bug | Cause | Fix |
|---|---|---|---|
| 5 of the first 5,000 seeds | A local read was more than 300 ms behind a position that another node had returned | "No successor exists" was taken for "my state is current". A batch can land and be read from the bucket while its PUT is unanswered, and later slots kept the leader current. Strong reads already allowed for that | The state is current only as of the oldest uncommitted batch. Local reads now wait during such a stall |
| Deleting each slot in turn | Without slot 0, a node served an empty database | Before the first epoch a round read only one slot | It reads two |
| Writing down the limits of that test, then a test | Without a run of two or more windows of slots, a node served the state before the gap | Nothing told the gap from the end of the log | The lease carries the leader's resume slot. A LIST at start-up would also work, but would cost a listing of all fences on stores without ordered listings |
| Lasting faults | With no follower that reaches the bucket, no checkpoint was written, and the leader refused writes once its memory was full | Checkpoint duty rotated only among followers | The leader takes it after the last follower |
| 1 of 10,000 seeds | A node with a memory limit below one layer refused writes forever | Its last layer was sealed after the checkpoint that covered it, and only the next checkpoint releases it | Memory is not full while the checkpoint is at the state's position |
| 7 of 15,000 seeds | A backlog of small layers took over 15 s to checkpoint | A checkpoint took at most 8 layers, once a second | The bound is in bytes |
| 2 of the first 100,000 seeds | A fold took over a second | The leader's checkpoint had been collected, and it retried its loads until the driver's next poll | A failed load asks for the newest checkpoint at once |
| 1 of the next 100,000 seeds | On a node that reached only the bucket, a resolved intent stayed pending until the partition healed | Resolving marked it as queued in the inbox without writing it | It is still written |

The memory limit, the backlog and the late fold need settings far from the defaults. The last bug showed
only when the stuck intents filled a node's queue, because only new clients had to make progress under
lasting faults. With the earlier clients included, 15 of 2,500 seeds show it.

## What the simulation missed

- **A strong read's position was reused as a snapshot.** The check on real processes found that a read-only
  closure could miss acknowledged writes. The oracle accepted a strong read at an old position if its own
  result was unchanged, which is right for one read, and closures live outside the core. `StrongSnapshot`
  now has a check of its position.
- **Resolving an acknowledged insert aborted it.** The workload resolves only ids that are unknown, as
  documented. The same independent check used the id that the API exposed.

Both came from reading the API's promises instead of the protocol's.

## Wrong guesses

- **That independent random faults reach the stale states.** With the floor checks removed one at a time,
  3,000 seeds showed nothing for two of them, and one fence too few took 1,722 seeds. A stray claim needs
  two candidates to pick the same slot, and spare fences usually prevent that. Seeds that pause the steps
  of one takeover, with windows below 4, show those three within 100 seeds. The check after fencing still
  needs a directed scenario, because the leader must be almost idle.
- **That checking responses is enough.** A node that applies a stray claim usually replaces its state from
  a checkpoint before any client looks. The oracle now checks each node's applied head after every step.
- **That one fence too few fails at once.** The claim itself occupies the last slot of the window. It fails
  only after garbage collection deletes that claim, and with a window of 2 only if the stale slot repeats
  the batches before it.
- **That healing everything tests liveness.** The first 20,000 seeds after the first fix passed. Leaving
  some faults in place, and cutting the timeout from 40 s to 15 s, failed 26 of 10,000.

Two of those failures were not the product's. The simulated network delivered a node's pings on a connection
whose handshake had not finished, which the driver never does; it now holds them. And a node at its memory
limit rightly waits the 60 s after which checkpoint duty moves, so the timeout grows by that much for each
node that is cut off from the store.

One seed of the third 100,000 (85241) timed out while making steady progress. A restarted client was still
starting the steps of its schema script, one at a time through the inbox, after the workload should have
stopped. Stopping now ends the script too. The timeout for requests in progress is unchanged.
The script's allowance was [later removed](bugs/loosened-checks.md). Of the other, 23 s remain for a node with one failing kind of request.

## Fuzzing

The first 300 s of libFuzzer ran 10.2 million inputs over 6,964 coverage edges, with no panic and no
allocation above 256 MB.

## Review of the test changes

A separate read of the three changes to the test accepted two. It rejected the longer progress timeout,
which applied whenever a node was cut off from the store and so would have passed a 60 s failover. It now
applies only to seeds that draw the small memory limit.

## A seed that still fails

In the last sweep of version 0.3.0, 107,999 of 108,000 seeds passed. Seed 8002176 fails `Freshness`: an acknowledged direct insert is not in the log after 1 s.
It has not been diagnosed, and it also fails without the last change to the log's clock.
