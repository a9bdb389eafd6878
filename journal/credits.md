# Credits

## Problem

Flow control had grown to seven controllers in three places, and they refused writes at half of the capacity.

| Fault | How it was known |
|---|---|
| One stall could halve a send window twice. It then stayed below the load for a second, and writes were refused | A model of the window, and refusals at 300,000 writes/s in one run of four |
| Each node inferred the leader's queue from its own latency minus the store's, and needed special cases for failovers and lookups | [overload.md](overload.md) and [ingress.md](ingress.md) list them |
| A refused write had already crossed the link. At 2.5 times a link's capacity, the clients' throttle did not prevent a collapse | 12,000 writes/s and 157,000 unknown outcomes on a link that carries 25,000 |
| Four queues dropped writes and relied on a timed resend, and the leader evaluated a write up to 10 s after its caller had left | Reading |

All figures are from 8-core machines and runs of 10 s. Other changes landed between the builds, so only alternating runs compare well.

## One limit for every flow

A *flow* is the writes of one connection in one size class. The leader publishes one number in its heartbeats: the cost that a flow may have unanswered.

| Option | Result |
|---|---|
| Cumulative totals from the leader to each node, and from the node to each client | Not built. A relay merges the writes of its subscribers, so the leader cannot count by node. Both ends must also agree on every byte, including writes that fail validation or expire, or credit leaks. And under overload each answer needs a credit message |
| A window for each node, shared by a fair queue of classes and connections | Not built. It needs each node's demand, and keeps a queue in the node |
| **One limit on unanswered cost; each answer returns its write's cost** | Chosen. Like a total, it is absolute, so a lost heartbeat costs nothing. Equal limits are max-min fair across nodes without any division, and ingress has no shared queue |

A flow may exceed its limit by one write, so no write is too large. The classes keep such a write from delaying small ones, which matters
for the HTTP server, whose callers share a client. The cost is by size, since nothing else is known before evaluation. A small write that is
costly to evaluate stays unanswered for longer, and so uses its own flow's credit.

A new leader starts with the limit that it had as a follower. The highest limit would release every client's backlog at once under overload.

## The leader's rule

The delay is the age of the oldest submission that the scheduler has not classified, plus the followers' lag. The store's latency is not part of it.
`benchmarks/slow-link` with 100 workers, in thousands of writes/s. Each row includes the ones above it.

| Rule | 200 Mbit/s, 60,000/s | 100 Mbit/s, 60,000/s | 200 Mbit/s, 120,000/s |
|---|---|---|---|
| The last release | 48.8-49.9 | 12.2; 157,000 unknown | 38.3 |
| Send windows, with 1 ms slots | 46.5 | 12.7; 171,000 unknown | |
| Each round, multiply by target latency / shortest latency of the round | 47.8, 49.3 | 17.0; 32,000 unknown | |
| Decrease once the delay has stood for one PUT, wait two round trips, then grow slowly at first | 48.5 | 24.5 | 48.6 |
| Ignore the link's first 20 ms, and at most halve | 49.1-50.6 | 24.2-24.3; up to 2,900 unknown | 49.7 |
| Decrease only above 2 MiB in the whole cluster; with coalesced writes and other changes | 51.6-53.9 | 25.0 | 54.3 |

The first rule swung between 9 and 90 kB where 35 was right. A change shows in the delay two rounds later, so each was made twice. Its base latency,
the store wait minus the link delay, also fell to 2 ms under a queue, which steepened every decrease. The typical PUT latency replaced it.

With three nodes on two cores, whose capacity varied between 130,000 and 150,000 writes/s, 300,000 offered gave 87% to 99% of the
preceding run at 150,000 (five pairs, median 94%). Those cores were busy, and the CPU time of a write rose by up to 2 µs, perhaps because the
load generator shares their caches. Three stalls of 200 ms of all nodes, or of the store, at 150,000 writes/s on eight cores refused nothing.
The send windows refused nothing in that test either; the model had them fail in 5 of 100 stalls.

## Waiting in the client

A first-in, first-out queue that waits until the deadline sends every write just before it expires. So a write is refused at half of its timeout.

**The price is latency under lasting overload.** At 60,000/s on the 200 Mbit/s link, with timeouts of 5 s, hold p99 is 2.7-4.0 s against the
release's 0.7-1.0, with a quarter of its refusals. Serving the newest write first would hide that, and was not built: a program that keeps
more writes in flight than it has credit for would have its oldest ones refused while the cluster could serve them all.

## Clients that know no credit

Workers of the last release against three nodes on two cores:

| Beyond their credit | 100 workers, 200,000/s | 12 workers, 260,000/s |
|---|---|---|
| The release's own nodes | 106,000-114,000/s | 134,000/s |
| The node stops reading the socket | 23,000/s; 1.2 million unknown | 150,000/s |
| **A second limit waits in the node, and the rest is refused** | 135,000-146,000/s; 0 and 31,000 unknown | 171,000/s; 201 unknown |

A socket's buffers hold more than a timeout's worth of one slow client's writes, so the cluster evaluated only writes whose callers had left.
Those clients slow down when they are refused, and hardly otherwise. Refusing also removed the code that paused a connection.

## Timeouts and resends

An attempt carries its remaining time, so no clocks are compared. A node forwards at most 10 s of it and renews the attempt after 8 s, which bounds
the leader's work for a closed connection. A message that cancels attempts was not built: it could cancel the copy that the client has
just sent through another node. A leader that discards submissions changes a token in its heartbeat once it has room, and the nodes then resend.
That replaced the doubling resend timer. A link whose large writes do not fit closes, like any other.

A retry under an idempotency key waits outside the scheduler's queues and inherits the turn of an attempt that expires. Only a unit test and the simulation cover that.

## The node's thread

A run of submissions looks up its account once, and each is inserted once, already routed. A connection's committed writes leave as one output.
The clone for the leader is made on the connection's thread, and the last reference is dropped on a response thread.

One node at 300,000 writes/s on a saturated machine, one run each. The thread also applies the log and leads.

| Build | Cores of the node's thread | µs a write |
|---|---|---|
| Send windows | 0.45 | 1.5 |
| Credits, and one pass for each run | 0.44 | 1.5 |
| Answers in runs; clone and drop on other threads | 0.40 | 1.3 |

By profile, ingress's own functions take about 0.3 µs of that, and about 0.55 with copies, allocations and the rows of rejections. The aim was 0.4.
What remains is cache misses in the pending table, and the rejections, which could move to the response threads.

## Wrong guesses

- **Credit was expected to replace the closing of the direct path after a late verdict.** With 80 busy loops on 8 cores, two of five runs without
  that rule showed acknowledged rows over 1 s late, and none of three with it. Such a delay is no queue, so less credit does not shorten it. The rule stays.
  With it, hold p99 was 1,113-1,157 ms against the release's 994-1,142.
- **A share of the least load for each node** seemed to protect peak load. It does not once the clients gather on one node, so the leader checks the sum.
- Eight unpinned cores cannot overload the cluster: the workers starve first, and the latency is their own lag.
