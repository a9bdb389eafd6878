# Holds first

## Problem

Beside orders beyond the capacity, confirmations had a p99 of 9,951 ms, and a transaction that wrote a few bytes waited 8 s behind its client's large rows.
Every queue was separated by size alone. An order of 1.2 kB has the size class of a hold, and a confirmation has that of its order.

## Choice

A write is *bulk* if it only stores rows without a TTL and has no check. Any other is *urgent*. The rule is `Operation::is_urgent`, and needs no flag from the caller.

| Where a hold queued behind orders | Change |
|---|---|
| The client's credit | Urgent and bulk writes are separate flows |
| The client's socket | Bulk writes are sent last |
| The client's and the node's limits | Bulk writes get 15/16 of each, and 7/8 of the state's memory |
| The credit limit, which falls when checkpoints are behind | A node raises it for urgent flows, until together they may have as much as its bulk flows |
| The leader's paced classes | Urgent writes of up to 64 KiB have their own. A check no longer counts as 256 written bytes |

The base class at the sequencer still runs in arrival order. If the sequencer itself is the limit, a hold waits there for up to the credit's target delay, 20 ms or half a PUT.

## Rejected

| Option | Reason |
|---|---|
| A priority flag in the API | Old programs would not set it, and a wrong one starves others |
| A second limit from the leader | It needs a second controller and new messages between nodes. The node knows both totals already |
| A fixed floor of 256 KiB for urgent flows | By calculation, an overload of holds alone would wait in the nodes and end as unknown outcomes, not as refusals |
| **A fixed rate for the paced classes,** in place of the controller | It was written, about 110 lines shorter. In the unit tests' model of a store, a bulk writer beside a light load fell from over 200 MB/s to at most 32, and from 25 to 12 after the store slowed to 300 ms. On a store of 15 MB/s, commits took 717 ms instead of at most 300, because only the controller's pauses drain that queue |

The guess was that segments make the pacing needless. They take only the values of inserts and puts. Updates of large rows, transactions of many small rows, and every write at cluster version 4 still need it.

## Pings

A client pings after 50 ms of silence, and an order in a segment takes about 100. So most such orders would cost two more packets.
While only bulk writes are unanswered, the silence may now last 1.25 times their mean latency, up to 200 ms. A hold or a read sets it back to 50 ms from its own start.

The first guess for the workers' CPU was each client's `timerfd`. It is set 2.5 times for each request, but takes 3% of a worker's samples on a busy machine, so it stays.
The rest of that profile is flat: context switches, sockets and cold caches.
