# Evaluation on workers

## Problem

With 1,000,000 writes/s offered on 32 cores, three nodes answered 750,000 to 780,000/s, and the sequencer's thread was 0.9 busy: 1.15 µs a write.
No other thread was above 0.75. Holds are 13% of the writes and were over half of that thread. The floor is about 0.35 µs (`sequencer-thread.md`).

## Design

A worker evaluates a transaction on the committed state and records the hash of each key that it looks up. The sequencer appends the entry if the
overlay has none of those keys and the catalog and the log time are as assumed. Otherwise it evaluates the transaction itself. Range checks, allocations and
any entry that holds its own position stay on the sequencer.

An expiry is the batch's time plus a TTL, so a worker must know the time of a batch that is not closed yet.

| Option | Verdict |
|---|---|
| Patch the time into the encoded entry | Not built. It is a second implementation of every use of the time, and changes the hashes of expiry keys |
| Close at once, and evaluate the groups in flight again | Not built. Under overload those are most of a batch |
| **The batch takes the groups that assume its time before it closes** | Built. Groups under 12 KiB are prepared by the sequencer's thread and assume no time, so peak load does not wait |

Not built: a layer of the closed batches for workers to read. It would spare about half of the second evaluations, at the price of another index insertion for each key.

## What each change gained

`scheduler_benchmark 13` on 8 virtual cores, in ns a write: the median of three runs, in each of three alternating rounds. Each row includes those above it.
The benchmark first got the contention of the on-sale; its uniform seats had hardly conflicted.

| Change | Sequencer | Workers |
|---|---|---|
| Before | 1,420, 1,435, 1,378 | 2,800, 2,800, 2,670 |
| Applied sequence numbers instead of verdicts | 1,262, 1,199, 1,244 | 2,770, 2,730, 2,750 |
| One overlay index with a bucket in each cache line | 1,223, 1,181, 1,203 | 3,020, 2,970, 3,000 |
| A batch is ranges of the workers' buffers | 1,117, 1,064, 939 | 3,180, 3,020, 2,710 |
| Workers evaluate | 685, 707, 604 | 3,750, 3,780, 3,290 |
| Inserts are encoded from borrowed bytes, and a probe has a bit for each row | 657, 664, 587 | 3,010, 3,070, 2,770 |

The index alone gains 2-3%, which is within the noise. It stays because it replaced two generations of tables, and its effect numbers locate an effect in the ranges.
`measured-cost.md` guessed that the applied sets would gain little; they gained 13%.

## On the cluster, most entries were invalid at first

The component benchmark halved, but the leader's sequencer stayed at 0.8 to 0.9. Counters showed that four in five evaluated entries were invalid, most of them for
their time. A batch waited only if its *first* stage assumed its time. After one miss, stale stages were first at every request, so it never waited again.
The component benchmark has no standing queue and did not show this. With a wait for any such stage, and long messages divided among jobs, 1-13% of the entries have the wrong time.
About 35% conflict, since most rejections are due to an uncommitted hold. The sequencer then took 0.41-0.57 of a core at 900,000-970,000/s.

## The bottlenecks after it

| Limit | Change | Result |
|---|---|---|
| A flush decoded each key while its line was still missing | A loop that only loads the rows | `checkpoint_benchmark`: 1.19, 1.34, 1.31 µs a row before, and 1.11, 0.93, 1.11 after |
| Credit fell once 1,152 MiB waited for a checkpoint, from 800,000/s on. A write takes 640 bytes for about 2.2 s | A limit of 2 GiB | With the next row, 1,000,000/s for 10 s without a refusal, against 915,000 and 973,000 with refusals |
| The wait for the stages lengthened the slot interval | The interval counts from the request | Not timed by itself. At 1,000,000/s a third of the batches are still full |
| The node's thread initialized a layer's index of 11 MB at once. `perf` showed it in page faults for up to 80 ms without a pause, and `--neighbour backfill` lost its leader | Each batch initializes a part of the next index | Four runs each on 8 cores: two leader changes and stalls of 56-80 ms before, none after. The later build also had other changes, and its index builds were slower. Its longest busy period was 32 ms. Both builds show periods of about 200 ms without a user frame, probably the exit of a killed node |

Thin LTO gave 14.1-14.4 µs a write against 15.1-15.4 in two pairs, under overload. It lengthens the build and was not adopted. Huge pages changed nothing in one run.

## Results

32 cores, `brief`, 12 to 16 workers, one run each, with the history archive. "Host wait" is the time for which the virtual CPUs waited for the host's.

| Offered | Duration | Answered/s | Refused | Hold p50 / p99 | Node µs a write | MiB a node | Host wait |
|---|---|---|---|---|---|---|---|
| 600,000, from idle | 10 s | 595,000 | 0 | 94 / 128 | 13.4 | 1,795 | 0.3 s |
| 600,000, from idle | 30 s | 598,000 | 0 | 98 / 141 | 14.6 | 2,128 | 8 s |
| 800,000 | 10 s | 802,000 | 0 | 127 / 217 | 14.9 | 2,695 | 25 s |
| 1,000,000 | 10 s | 1,000,000 | 0 | 174 / 416 | 13.8 | 2,923 | 0.9 s |
| 1,000,000 | 60 s | 754,000 | 24% | 1,028 / 1,347 | 17.5 | 3,863 | 208 s |

Peak load gave 41.1 / 53.8 and 41.1 / 53.4. One counter at 50,000/s gave 42 / 55, and 47 / 70 with 34 s of host wait. No run had a violation.
The recovery and the check of the 60 s run took 75 s. Ten minutes at 600,000/s were not run.

**The goal of a million writes a second for 60 s is missed.** Both runs of 60 s had over 100 s of host wait, so the sustained rate on a quiet machine is unknown. In the run of 10 s, the nodes, workers and emulator used
25 of the 32 cores, and no thread of a node was above 0.75. What remains:

- **Memory latency.** The largest symbol is the lookup of each new key in the filter of every run: 1.1 µs a write after 10 s and 2.4 after 60 s, at three cache misses a filter.
  No hardware counters were available, so that is an inference from the code. A filter with one line for each key would need a new table format.
- **Compression,** 1.0 µs: a row is compressed for the log, the archive, its first table and each compaction. Copies take 0.9 µs and allocation 0.6.
- **One batch at a time is joined and compressed,** for 3-4 ms, and the next is requested only afterwards. A batch of 4 MiB is 11,000 writes, so that ends near 1,250,000/s,
  and at 1,000,000/s writes wait 17-25 ms for the sequencer although it is idle for a quarter of the time. Overlapping the two is the next step for latency.
