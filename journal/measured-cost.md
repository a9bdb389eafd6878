# Scheduling by measured cost

## Problem

The scheduler guessed a cost, chose one of two lanes at 8 KiB, and limited the costly lane by fixed byte counts. It passed the 11 neighbours
that it was tuned on. New ones gave a hold p99 of 1.4 to 9.9 s: a hold that checked a 12 kB row shared the costly lane, a slow store divided that
lane's throughput by its latency, 192 MiB of large writes made the leader drop small ones, and schema changes counted as cheap.

Figures are hold p50 / p99 in ms on `brief`, one run each unless stated. The 8-core machines were virtual, with 3-17% steal, and ran the
nodes, the emulator and all clients.

## What each change gained

The cases are Python clients with 1,500 to 2,000 holds/s, on 8 cores. "Before" is from the report of each fault, on another machine.
The first three changes were timed only together, and each row names the change that its cause points to.

| Case | Change | p99 before | p99 after | Control |
|---|---|---|---|---|
| Holds check a 12 kB row, beside checks of 30 rows of 900 kB | Field cache | 1,600-9,900 | 78, 79 | 77, 79 |
| The same beside 400 inserters of 100 kB | Field cache | 1,600-9,900 | 86 | 96 |
| Holds increment a 10 kB row, PUTs 245 ms slower | A rate instead of byte limits | 6,500 | 343 | 342 |
| 5,000 creations and drops of tables a second | Persistent catalog | 1,400-1,600, with leader changes | 222 | 78 |
| The same | Alone: replaced catalogs are freed off the node's thread | 222 | 64 | 78 |
| 400 inserters of 1 MB | A backlog for each class | 3,800 | 219, 362 | 80 |
| The same | Alone: the base latency is measured only without paced load | 219, 362 | 100, 205, 100 | 80-92 |

## Design

| Question | Options | Choice |
|---|---|---|
| The class of a submission, whose cost is known only afterwards | Its size alone misses large rows. One average for each writer would put all HTTP callers behind a proxy into one class | An attempt gets the budget of the known cost, and stops before it exceeds that. A moving average for each writer, shape and known level adds the time that no budget counts |
| The clock | The thread's CPU clock is a system call for each reading | The monotonic clock. A sample counts as at most 8 times the estimate, so one preemption moves no hold out of the base class. The simulation passes a counter. [The CPU clock has since replaced it](bugs/preemption-counts-as-client-cost.md) |
| The base class | A fair queue costs a hash lookup and a tree insertion for each write | Arrival order. The nodes' send windows already share it among connections |
| A cache of parsed rows | A document of 60,000 members takes megabytes, and keeps its batch allocated | Copies of short fields, by key, version and path |
| The catalog's versions | One copy for each batch is 1,000 copies a second. Replaying effects makes a read at a position unbounded | Persistent trees (`rpds`), with indexes for what a drop used to scan. The stored layout is unchanged |
| A worker's evaluation beside other classes | Another class could rewrite its large rows, and the second evaluation would scan them on the sequencer | Submissions that scan or write over 64 KiB have classes of their own, which wait during an evaluation |

## The log's rate

The rate rises by an eighth in each round of four commit latencies while the mean latency stays within 1.25 times a reference. Finding that
reference took four attempts.

| Reference | Result |
|---|---|
| Batches with few paced bytes ahead of them | They lose their repeats too, so the reference rose with the load. The rate settled at 60-90 MB/s |
| Rounds without paced bytes, or after a drain | On saturated cores a drain shows a high latency, and the rate grew again: one seed gave 110 / 752 with 1,958 failed holds |
| A drain raises only the limit on bytes in flight | That seed gave 76 / 224. An idle log has no repeats and commits in about 55 ms, so a reference from before the peak still allowed growth |
| **The reference is void once the base class has doubled its rate** | 65 / 96, in a build that also had the repeat below |

Draining every class made a class below its share wait 329 ms in the model, so only classes that use their whole share drain. Judging that at one instant
let the queue grow to 2.3 s on a store of 15 MB/s, so it is judged over the round's batches.

A first repeat for a large batch, beyond an eighth of the unused bytes, lowered p99 by 2-15 ms in 8 of 12 pairs and left one equal. Three got worse, two of them while the rate
was growing. It also raised the bytes written at 600,000 writes/s above what the slot policy's test allows, so it was not kept.

## Results

32 cores, 12 workers, alternating with the commit before the rewrite. The seeds of `--neighbour random` are among the worst of 1 to 32 on 8 cores.

| Case | Before | After |
|---|---|---|
| Peak load alone | 40.3 / 52.9 | 40.4 / 52.5 |
| 600,000 writes/s for 8 s, three runs | p99 651 with refusals, 116, 115 | p99 132, 115, 115 |
| Seeds 1, 4, 9, 14 | p99 91, 66, 87, 91 | 89, 64, 82, 82 |
| Seeds 17, 21, 27, 29 | p99 85, 88, 86, 91 | 81, 87, 82, 83 |

The fixed neighbours on 8 cores, with their answers a second:

| Neighbour | Before | After |
|---|---|---|
| `increments` | 64 / 89, 78 | 60 / 86, 55 |
| `large-inserts` | 69 / 102, 69 | 60 / 89, 34 |
| `field-updates` | 54 / 79, 417 | 51 / 74, 323 |
| `field-checks` | 43 / 58, 501 | 43 / 56, 397 |
| `rejected-creates` | 43 / 61, 1,316 | 43 / 58, 1,387 |
| `flood` | 45 / 64, 16,797 | 44 / 64, 13,400 |
| `large-reads` | 47 / 73, 41 | 46 / 76, 34 |
| `exists-checks` | 51 / 74, 195 | 49 / 73, 210 |
| `bulk-replacement` | 69 / 119, 74 | 57 / 88, 44 |
| `expiry` | 42 / 78 | 42 / 73 |

So a bulk writer beside peak load pays with up to half of its rate.

**The goal, a hold p99 within 30 ms of the holds alone, is missed.** Seeds 101 to 150, not run before, on 8 cores for 4 s each: no leader change, no failed hold, no wrong answer, and at most 1,014 MiB a node.
The median p99 was 79. 27 seeds were within 83, which is 30 above the holds alone, 41 were within 100, and the worst gave 160.

- A neighbour that logs 32 MB/s leaves few repeats, and its large batches get none. Holds then have the p99 of single PUTs, 81-89. Half of that rate gave 76-79 with rows
  of 60 kB, but it would queue holds that each increment a 10 kB row for seconds.
- The worst seeds have transactions of 2 to 4 MB, or over 1,000 HTTP connections. Every later write waits while such a batch is compressed, stored and applied.
  The work of HTTP and of reads is not charged to any class, and on 8 cores it delays the generator too, by up to 21 ms.

## The sequencer

`scheduler_benchmark` on 8 cores gives 0.49 µs for an insert and 0.75-1.1 µs a write for the on-sale mix. So a hold takes 2.5 to 4.5 µs, and holds are about half of the thread.
The largest symbols are `append_prepared` and `Layer::find_row`. Writer records are under a tenth, so keeping only applied sets would gain little.
Evaluating holds on workers is the step that would gain most. It needs a batch's time to be fixed before its groups are prepared, and was built later; see `worker-evaluation.md`.

## Pacing by the tail

This replaces the rule of "The log's rate" above. Runs are on 8 cores with 12 workers, and last 4 or 5 s. The hosts took up to a fifth of the CPU time; holds alone then had p99 70-78, not 53.

| Change | Evidence by itself |
|---|---|
| Large batches get repeats, and leave the slots 1 ms apart ([slot-rate.md](slot-rate.md#repeats-by-size)) | In the model, p99 79 to 73 beside 32 MB/s. With real nodes 32 MB/s still gave 86-226 on five hard seeds |
| A lower rate | Those seeds at a fixed 32, 16 and 8 MB/s: 142, 89, 81; 226, 105, 82; 86, 74, 75; 188, 90, 110; 104, 65, 72. The runs at 32 came first, on colder memory |
| The rate follows the slowest commit of a round | Not timed alone. One 3 MB entry in 400 ms hardly moves the mean |
| The lowest rate is 32 MB/s beside few writes, and 8 beside many | By reasoning: on `s3` any large PUT exceeds the tolerance, so one write a second would have held an import at 8 MB/s |
| Small writes never share a paced class | Under load a hold of eight seats passes 4 KiB of measured cost. In an experiment that paced by total cost, such holds got one writer's share beside 256 others: p99 18-20 s |
| Background work is charged for its effects, and carries its excess | With 1 ms slots each batch took a whole step. Beside index builds, p50 fell from 59 to 42-51 and p99 from 158 to 76-132. A million rows take 4-7 s there, not 2 |
| A queue of GETs for small writes; large HTTP bodies at the priority of reads | Not timed alone |

Wrong guesses:

- The first reference was the slowest commit of a pause. That also shows whatever else slows the machine, and the rate grew on it. The mean plus a quarter is steadier.
- Accepting a pause only if all paced classes were quiet starved a heavy class for ever beside a light one. A pause also never ended if no other class wrote.
- Holds that rewrite a 10 kB row on a slow store got p99 430-600 against 325. The guess was the pauses; the log showed that they started at 16 MB/s and needed 21. From 32 MB/s p99 is 325.
- Nice level 19 for reads and JSON gave no clear gain in six single pairs.

**That goal is still missed on 8 cores.** No run of `random` had a leader change, a failed write or a wrong answer. Holds alone had p99 51-68.

| Seeds, none run before | At most 83 | At most 100 | Worst |
|---|---|---|---|
| 2001-2050, before the background charge and the start at 32 MB/s | 39 | 42 | 172 |
| 4001-4050, the final rules | 36 | 44 | 159 |

| `--hold-check`, 21 new seeds each, on the first of those builds | Alone | Within 30 of that machine's | Worst |
|---|---|---|---|
| `event-row` | 58-69 | 17 | 399 |
| `ttl-range` | 53-60 | 16 | 119 |
| `uncached-row` | 82-89 | 14 | 603 |

On 32 cores with 400 workers, 12 of the worst seeds of 101-150 gave 65-82 in nine cases, 88, 89 and 103, with 57 alone and a host that took many CPU seconds. Seed 105 gave 75 and 85 in two runs. Two causes remain:

- **Transactions of 2 to 6 MB.** One took 12-30 ms on the sequencer and 4-42 ms to compress, nearly all in page faults on memory that the virtual machine had never touched.
  A thread that touched and freed 48 MB every 50 ms took seed 105 from 202, 246 and 247 to 97, 122 and 111. It cost 0.35 cores a node and slowed other seeds, so it was not kept.
  Storing large values before they are sequenced would take them off the ordered path.
- **Saturated cores.** The nodes, the emulator and all clients share them, and the generator lags by 10-150 ms. Reads and HTTP work have a lower priority, but no charge.

## Bodies that wait in their sockets

The worst of 28 more seeds had hundreds of HTTP connections with bodies of 100 to 300 kB. In a profile of one, page faults took 3.5 of 6 busy cores, 0.7 of them on the commit threads:
all 240 MB were read, parsed, forwarded and queued at the leader at once, while the log took 8 MB a second. Now a size class has 16 MiB of unanswered bodies. p99 of single runs, with a prototype that had one class:

| Seed | Before | The limit | The log's rate starts at its lowest | Both |
|---|---|---|---|---|
| 3410, on two machines | 214, 86 | 86, 79 | 143, 102 | 77, 75 |
| 3389 | 177 | 87 | 83 | 76 |
| 3383 | 108 | 83 | 124 | 80 |
| 3403 | 101 | 89 | 91 | 88 |
| 3392 | 93 | 105 | 85 | 90 |
| 3405 | 74 | 78 | 72 | 81 |

"Before" ran first, on colder memory. The lower start was not kept, since it was not tested with holds that rewrite large rows, which had needed the higher one.

**N2 is still missed, and 50 new seeds show no clear gain.** Seeds 7001-7050, alternating on seven machines; no run had a leader change, a failed hold or a wrong answer.

| | At most 83 | At most 100 | Worst |
|---|---|---|---|
| Before | 32 | 45 | 223 |
| With the limit, and the [slower growth of repeats](slot-rate.md#the-queue-of-a-slow-link) | 35 | 42 | 172 |

Seven of the seeds were moved off an eighth machine on which holds alone had p99 131-198; there they gave 89-462 and 114-428. In all eight runs above 100 the generator lagged by 14-41 ms, so the cores were saturated.
Four of those seeds, all with heavy reads, were run four to six more times with each build. The ranges overlap: 58-175 before and 57-159 after.
Reads and HTTP work are still not charged, and a native client's large writes are limited only by its credit.

## Scans

A page ended after 100,000 deleted keys as well as after 32 MiB. With only the second limit, the head of a queue after 10 million deletes took one page in three runs, against four in the release.
The first scan took 330, 372 and 683 ms against 397-399, and later ones 24-43 against 33-54. While deletes continue it takes 114-299 ms, probably to sort the newest layer.
A backlog whose deleted rows fill over 32 MiB of blocks still takes more pages.

The scan of a million-row index on a follower took 100 s because it resolved 256 entries at a time. Their rows shared two or three uncached blocks, so it made 3,900 round trips in a row.
It now takes up to 4,096, and looks up every 16th first. The scan and the whole check after it then took 28 s on 8 cores.

## Open

- Beside index builds on 8 cores, two of five runs lost their leader. In the one that was inspected it had been silent for 62 ms. A layer's hash index of 11 MB is initialized on the node's thread, which is the untested suspect.
- Thousands of small writes a second from many connections are in the base class, and nothing paces them.
- With 400 inserters of 1 MB at 30 rows a second, many of those inserts time out.
