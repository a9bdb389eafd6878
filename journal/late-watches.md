# Watches that are behind the node's memory

## The problem

The cost of catching up was watches times entries: [the bug](bugs/resumed-watches-never-catch-up.md). The least is one scan of the log, plus the changes, plus a few requests for each watch.

## Options

Only the chosen ones were built, and the order of arrival.

| Question | Option | Verdict |
|---|---|---|
| What is shared | One pass that matches the ranges of all waiting watches, as the `watch` thread does | A watch returns a round trip behind the pass, and a slow one much later. Each such group needs another pass, and the pass must hold everyone's matches |
| | **An index by key of each part of the archive** | A watch that comes later pays a binary search. Requests stay stateless |
| What an index holds | The decoded blocks, or locations in them | By estimate 128 MiB are one second of the national log, nearly all of it orders |
| | **Copies of the watched tables' writes** | The seats of a 32 MiB part take about 1 MB |
| Where a part starts | At the position of the first watch | Concurrent scans from nearby positions overlap, or cut each other into fragments |
| | **At data objects, within one group** | All readers agree. The group limits the GETs of a part on a quiet database |
| Waiting | Under the 16 permits of history reads | Only 16 of the watches would be visible, so few would share a scan |
| | **Before the permits** | Scans have four turns of their own |
| Which part is next | In the order of arrival | Groups move at one speed and rarely merge: 21 passes in the case below |
| | The earliest | One pass collects all watches, but the later ones wait for it past their timeouts |
| | **Half of the turns each** | 400 watches at random positions in 120 parts, with a cache of four: 5 passes |
| Eviction | Least recently used | One feed of orders would flush the indexes of all seat maps. The score is age times size |

## Results

One node, the emulator and the clients on 9 cores of a machine with a load average of 80 to 170, so the times are rough. "Caught up" is within 1.5 s of the log's end.
A separate program compared the changes of every watch with those of one live watch of the whole table, and found no difference in any run. Old is `d5c64343`.

| Watches, 30 s behind unless stated | Old | New: median / last caught up | Peak MiB of the node, old and new |
|---|---|---|---|
| **15,000 small writes/s** | | | |
| One of the whole table | 1.1 s | 1.2 s | 431, 446 |
| 30 | 0.95 s | 0.4 / 0.5 s | 425, 427 |
| 8,000; two runs each | None; 39 and 42 s behind | 1.7 / 1.9 and 1.2 / 1.7 s | 1,994-2,108, 495-511 |
| 20,000 at random positions up to 45 s old, starting over 5 s, a fifth of them slow | None; 14,773 timeouts | 0.2 / 1.7 s | 5,448, 583 |
| The same, up to 60 s old | Not run | 1.8 / 5.3 s | 634 |
| 8,000 with previous rows | Not run | 2.9 / 4.8 s | 577 |
| 8,000 over HTTP, at random positions up to 60 s old | Not run | 2.4 / 3.3 s | 862 |
| **The national preset at scale 0.15,** about 20 MB/s | | | |
| 8,000 of seats; two runs | Not run | 3.1 / 3.2 and 5.3 / 5.5 s | 1,074 |
| 8,000 of seats with previous rows | Not run | 5.6 / 9.1 s | 1,151 |
| 8,000 of orders | Not run | 11.3 / 14.8 s | 1,758 |

The slowest write of a probe during the catch-up took 1,027 to 2,189 ms before, and at most 158 ms after.

## What each change gained

| Change | Before | After |
|---|---|---|
| The index | Never caught up | 2.5 s, but still 1,981 MiB and a write of 487 ms |
| A small task for a waiting read | That | 1.7 s, 495 MiB and 102 ms |
| Indexing the tables of later arrivals before any watch continues | 3.6 passes for 50 tables | 2.8 |
| An HTTP watch checks its position by its first page, not by a read at it | 21 s, and 3,983 timeouts | 2.4 s, and none |
| Reading three parts ahead | 5.5 s, national seats | 3.1 and 5.3 s; within the noise. Four parts take about 270 ms, and one 160 ms |

## What went wrong

- The scan was taken for the whole cause. A quarter of the CPU time and most of the memory was the copying of tasks, which only the profile showed.
- The first watch to reach a part went on alone with its table, so a group of many tables split at every part. Reading ahead did that again, and is now left out where several tables share the scans.
- The first test of many positions had every block in the cache. Scans then took no simulated time, and no turn was ever contended.

## Still open

- **The full national log.** A group reads 150 to 230 MB/s here, with its requests, and about 60 MB/s if it watches the orders. Scale 1 writes about 140 MB/s, and was not run.
  A scan and the round of requests after it do not overlap.
- **Previous rows** still come from replays. Where over 64 MiB of the log lies between two retained checkpoints, each watch has its own. That is from the code; no run reached it.
- **Values in segments.** 8,000 live watches of orders took 1.5 more cores for about 5,000 deliveries a second, opening included. Each delivery ends its request, because
  a progress message would overtake a page that waits for a load. That rule was left as it is.
- **A killed follower** with 20,000 watches, at scale 0.08: in five runs every change was delivered, the slowest after 222 to 520 ms, and the nodes used up to 0.4 more cores than without watches.
  They resume from memory. The workers were 100 to 700 ms late, so these runs do not show the effect on holds.
