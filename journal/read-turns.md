# Read turns

They replace the control of [rate limits](rate-limits.md), which had to be off by default. Times are in ms, and a pair is hold p50 / p99. Every figure is one run of 4 to 6 s, after 3 s of the same load, with `--preset national --stored-rows 5000 --request-timeout-ms 4000`,
from a build without link-time optimization. No run had a violation.

- *Small* is three nodes of one core each, on a machine at a load average of 80 to 130. It has scale 0.02, 2,560 connections of scrapers that ask for 200,000 reads/s, and 33 / 51 without them.
- *Large* is three nodes of two cores each, on an idle machine of 32. It has scale 0.1, and 7,680 connections that ask for 600,000. The buyers alone use 0.9 to 1.5 cores of each node, at 26 / 35.

## Problem

Holds beside scrapers took seconds. The control fixed that by finding the capacity from delays and utilization, and a host that withholds CPU time looks the same as overload. The aim was a design that measures no time.

## Design

- The socket is always read, so writes and pings pass. The reads of a frequent connection wait in a queue of its own.
- Those connections take turns of 0.2 ms on their thread, with one pass over its ready sockets between two turns. That is a strict priority which needs no nice level.
- While 16 or more wait, each is told an interval: the number of turns before its last read, times 0.4 ms, over 8. It is a function of two counts, without state, and zero when the queue is short.
- A limited client sends one packet for each 8 intervals, and pings only after that much more silence, unless it has a write in flight.
- A connection starts no further read while one waits for the node's permits. That bounds the waiters, so their limit of 4,096 and its refusals are gone.

## Options

| Version | Small | Large |
|---|---|---|
| Turns on the read threads, and an interval from the measured wait for a turn, sent with its results (`668bce14`) | 42 / 134; up to 262 in the first 2 s | 1,855 / 3,932 and 2,223 / 3,951; thousands of writes failed |
| That, with one turn at a time | | 1,443 / 3,689 |
| That, with `sched_yield` after each turn | 39 / 524 | 117 / 1,750 |
| The same, but it then keeps the core for as long as it gave it up | | 312 / 3,307 |
| Turns on the connection's thread, and an interval from counts, sent when a read arrives | 37 / 75 | 36 / 59 |
| That, with `sched_yield` after each turn | 36 / 132 | |
| **The same, but it then keeps the core for as long** | 34 / 73; 119 in the first 0.1 s | 30 / 52 and 30 / 68; no write failed |

Not built: read threads at a lower priority, which other programs starve, and a window of reads, which would also limit strong and uncached reads and distant clients.

## What went wrong

- **"Reads on their own threads cannot take the threads of writes."** They take the cores. The kernel gave the read threads an equal share, so the threads of the sockets fell behind, pongs were late, and clients connected elsewhere.
- **A limit from a measured wait comes after that wait,** which is about 1 s for 2,560 connections. Until then every read is a packet of its own, and receiving alone fills the thread.
- **A burst of 50 reads made every scraper a light reader for its first 2 s.** It is now 4 on a thread that sets limits, and a read that misses the inline budget counts as 9.
- **Charging the inline budget in CPU time.** On a full machine more reads then stayed on the threads of the sockets. Scale 1 gave 631 / 1,828 in one run, which other changes may share in. It counts wall time again.
- **The first runs pinned scrapers, buyers and the emulator to the same two cores,** by a mistake in the script. They are not listed.

## A host that withholds CPU time

Nodes of one core, at scale 0.01.

| Host | Scrapers' reads/s | Build | Holds | Failed reads |
|---|---|---|---|---|
| All nodes are stopped for 50 of every 100 ms | 30,000 | Turns | 86 / 204 | 0 |
| A busy process on each node's core | 40,000 | Before | 47 / 667 | 86,757 |
| | | Turns, two runs | 43 / 78; 44 / 78 | 0 |

## Other loads

On the idle machine, with other changes of the same day. With all nodes killed at scale 0.4, no read and no write failed, and the slowest hold took 2,749; 0.5.0 failed 90,963 reads. Scale 1 gave 238 / 613 with 31 failed writes, and then 131 / 340 with none.
The scrapers of the large case got 200,000 to 234,000 reads/s, and the `sched_yield` cost them nothing measurable.

## What stands in the way

- **The large case's p99 rose by 17 and by 33,** where the target is 30, and by 32 with a third of the scrapers. The control had 30 to 48 on a smaller case. Single half seconds reach 70 to 120; that was not traced.
- **When 7,680 scrapers start at the same instant, holds reach 380 to 490 for half a second,** and 150 to 220 for the next. Every connection must be read and told once.
- **Some buyers are taken for frequent readers.** Seat maps had a p99 of 1.6 and 2.7 s in the large case, and 3 and 15 of about 25,000 reads of buyers failed. Probably a buyer that once overdraws its bucket gets a long interval, which slows the refill below its own rate.
- **Frequent readers start their reads on at most the 4 threads of the sockets,** and one connection on one. A read that needs more than one poll still continues on the read threads.
- **HTTP callers and embedded programs take no turns and get no limit.** The control did limit HTTP callers. Neither they nor scrapers with strong reads or long scans were measured.
- **The first read of a connection still waits for a proof or a barrier,** 20 to 120 ms. A new connection has no earlier clock report, so only the store can show that no [pause was hidden](bugs/hidden-pause-serves-stale-reads.md).
  The leader's word would do unless both nodes were paused together, and other connections' reports unless their clients were. Each weakens the guarantee, and neither was built.

## Turns on spare cores

At scale 1 the client threads had no time left for turns, and [reads failed](bugs/reads-fail-on-a-full-machine.md). Read threads take the cores of writes only on a node that has no others,
so a node now gives further turns on as many read threads as it has cores beyond its client threads and two more.

One machine of 32 cores, scale 1, without link-time optimization. Each group of rows had a fresh machine, whose memory had not been touched; its first run is marked \*. No run had a violation.

| Build | Seconds | Writes/s of 95,800 | Refused writes | Failed reads | Seat map p99 | Hold p99 |
|---|---|---|---|---|---|---|
| `f3f047cd` | 20 | 76,800\*; 95,600 | 217,223; 0 | 241,865; 0 | 9,975; 117 | 580; 277 |
| Spare turns that yield with their permit, and a weight of 4 | 20 | 95,300; 95,700; 95,400; 95,300 | 0 | 0; 0; 11; 0 | 161; 144; 2,837; 231 | 381; 324; 477; 482 |
| **Spare turns**, on a host that withheld up to 0.5 cores | 20 | 60,200\*; 81,200; 90,500 | 518,692; 25,918; 2 | 0 | 796; 400; 323 | 793; 672; 619 |
| Without them and the [change of the windows](bugs/cold-updates-fill-window.md) | 15 | 59,900\*; 94,400; 96,000 | 347,706; 0; 0 | 53,966; 0; 0 | 9,303; 233; 120 | 1,514; 483; 272 |
| **With both**, alternated with that | 15 | 90,500; 93,900; 95,000 | 0 | 0 | 226; 192; 153 | 543; 430; 334 |

The first two rows share a machine, as do the last two. Without the fix, reads failed only in first runs here, and the fix had one first run. Every first run refused orders, which was not traced.
With 2,000 connections, which each read 25 times a second, seat maps had a p99 of 3,918 before, and 58 and 114 in two builds with spare turns.

- **A weight of 4 for a read on a busy thread, with a burst of 12 reads,** kept buyers out of the turns: their seat maps in `scrapers-beyond-cpu` had a p99 of 26 instead of 1,582.
  But when 10,240 scrapers started on nodes of one core, holds had a p99 of 1,060 instead of 49. It was not kept. A series of weights between the two ran on a host that withheld 3 to 7 cores, and decides nothing.
- `scrapers-beyond-cpu` has no spare core. One run on the slower host had holds of 31 / 74 and 114 failed reads of buyers; `f3f047cd` had 30 / 61 and none on the first. Scrapers against a node with spare cores were not measured.
- A lower priority for the read threads was not built, for the reason above.
