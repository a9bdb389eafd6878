# Admission of writes from thousands of connections

Times are in ms, and a pair is p50 / p99. The load is the national mix without reads and watches, from 4,000 connections, with 1,400 to 2,000 holds/s and further orders for 8 to 12 s.
Unless stated, a row is one run on 9 cores of a machine whose other cores were compiling, so only large differences count. No run had a violation. *Before* is `d5c64343`.

## Problem

A flow could always send one write, so 4,000 connections kept 10 MB in the cluster whatever the leader granted. With one core for each node, the leader saw no queue at all: it was in the clients' sockets.

## Options

| Option | Verdict |
|---|---|
| Clients pause after an answer when the limit is below a write's cost | Not built. It is no bound, and clients of 0.5.0 would not do it |
| A window of the limit times the active flows | Not built. Waiting makes flows active, so the window would grow as soon as it binds |
| A window with a controller of its own | Not built. The clients' limit must follow it, and is then the same number again |
| **A window of the limit times the node's connections** | Chosen. One write of each connection waits in the node and keeps the others in the client, with no new message |
| Decrease from the largest flow's cost, or from the mean | By calculation, the first is one order of 100 kB and wastes 2 s, and the second starves an importer. It starts from the limit that would hold back an eighth of the bytes |
| A flag of urgency in a new peer message | Not built. The leader takes inserts and writes with segments for bulk, by their header |
| A queue for holds at the node's thread, and on the link | Not built. That thread takes about a microsecond for a write, and the link's queue is in the kernel, where only the window shortens it |

## Steps

Each row includes those above it. One core for each node, which carries 28,000 writes/s at 61 / 601 before:

| Build | Offered | Answered | Holds | Failed holds and follow-ups |
|---|---|---|---|---|
| Before, while the workers were seconds late too | 50,500 | 42,600 | 535 / 6,099 | 0 |
| Windows, and a node's own limit from its link | 70,400 | 42,700 | 150 / 9,753 | 3,567; no limit fell |
| Also from its client threads at 10 ms, and its segments' jobs at 40 | 70,400 | 16,100 | 56 / 573 | 0 |
| Clients keep late connections, and count smaller orders against a large one | 50,500 | 21,800 | 49 / 206 | 0 |
| Threads at 20 ms, without the jobs | 50,500 | 29,200 | 70 / 264 | 0 |

Links of 200 Mbit/s, which carry 13,300 writes/s at 36 / 66 before:

| Build | Offered | Answered | Holds |
|---|---|---|---|
| Before | 26,300 | 20,500 | 204 / 2,085 |
| Windows, own limit, and the clients' changes | 26,300; 32,200 | 16,800; 8,200 | 139 / 1,876; 773 / 9,926 with 5 leader changes |
| Growth stays slow while the link has a queue of 10 ms | 26,300 | 19,200 | 113 / 273 |
| With fewer hedges, and at most 12 segments in flight. The latter was not kept | 26,300; 52,400 | 18,400; 16,000 | 123 / 865; 184 / 931 |

## What went wrong

- **Rare large orders passed every limit,** since each was alone in its flow. The mean order that was served grew from 2.4 to 4.5 kB. A client now counts its smaller bulk writes too.
- **Slow growth after any short queue** cost a fifth of the throughput when cores were the limit: 17,000 against 21,800. It now follows only the link.
- **The threads' signal repeated the mistake of the [rate limits](rate-limits.md).** At scale 1 on 32 full cores, threads are late at any rate of orders. With 10 ms, 42,000 of 96,000 writes/s were answered, against all before.
  Scale 0.3 on 9 cores did not show it. Starting the signal at 100 ms, subtracting it from the link's, and dropping the jobs' did not suffice either.
- **A link that serves connections in turn hides its queue.** With 4 MB of segments in flight, a ping was 10 to 20 ms late, and holds 100.

## A node's own limit was removed

`8af59ccd` is the last commit that changed it. On an idle machine of 32 cores, scale 1 for 10 s, one run each:

| `8af59ccd` | Answered of 96,500 | Holds | Orders |
|---|---|---|---|
| As it is, twice | 88,100; 93,900 | 230 / 609; 249 / 499 | 535 / 3,437; 631 / 3,326 |
| **Without the node's own limit,** which is what remains | All | 107 / 281 | 177 / 414 |
| Also without windows, while the host withheld CPU time | All | 187 / 703 | 273 / 1,756 |

The main job ranks above the overload, and there was no time to find which of the two signals was at fault. With the own limit, that machine gave the following, three cases at a time:

| Bottleneck | Offered | Answered | Holds, usual | Holds | Failed holds and follow-ups |
|---|---|---|---|---|---|
| One core for each node | 112,500 | 36,800 | 29 / 54 | 252 / 868 | 0 |
| Links of 200 Mbit/s | 34,400 | 14,500 | 28 / 68 | 165 / 1,630 | 0 |
| The same | 68,100 | 6,600 | 28 / 63 | 3,114 / 5,901 | 14,044, with 7 leader changes |
| The store `gcs`, which refused few requests | 70,400 | 65,600 | 45 / 65 | 187 / 777 | 0 |

Two further cases, twice the cores' capacity and a throttled leader, printed nothing within 110 s. The cause is unknown. **No overload was measured without the own limit,** except for the second row of the first table.

A leader on one core that is stopped for half of 5 s, at 17,900 writes/s: before, every write was answered, holds took 97 / 419, and the usual latency returned within a second. So that case does not make a leader stay behind.
With the own limit at 10 ms, holds took 88 / 247 and 13,169 orders were refused.

## What stands in the way

- **No signal tells a node that its orders make it late.** Delay alone does not. A control that undoes a decrease which has not shortened the delay was not tried.
- **A step to three times a link's capacity deposes the leader** after 77 ms of silence, before any limit can fall. Windows that at most double in a round trip were not tried.
- **Clients send their oldest order first** and keep those of the last 5 s. At 0.7 of the capacity these take 12 s to drain, by calculation. [Credits](credits.md) says why the newest is not first.
