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
  Scale 0.3 on 9 cores did not show it. The signal now starts at 100 ms, is subtracted from the link's, and the jobs' signal is gone.
- **A link that serves connections in turn hides its queue.** With 4 MB of segments in flight, a ping was 10 to 20 ms late, and holds 100.

