# CPU time at the national on-sale's peak

## Problem

At scale 1 of the [national preset](national-benchmark.md), with the nodes, the emulator and the workers on one machine of 32 cores, the target is a hold p99 of 82 ms, twice
what the store alone needs. The machine was full, and p99 was 270 to 650 ms.

All runs at scale 1 are of builds without LTO, on a virtual machine with 32 AMD EPYC cores that ran nothing else. They measure 10 or 12 s unless a row says otherwise. Times are in ms, and a
pair is p50 / p99. The first run on each new machine is left out: its memory had never been touched, the host had to supply each page, and it answered only 70% of the writes.

## Where the time goes

`d5c64343`, three runs. Holds took 105 / 268, 135 / 337 and 158 / 363; the limit is 31 / 41. Cores are from `benchmarks/profile_threads.py` in two of them. The last two columns are
from `/proc/PID/task/*/schedstat` in the third.

| Threads | Work | Cores | In the kernel | Waiting for a core, on average | Switches/s |
|---|---|---|---|---|---|
| 400 workers | 145,000 requests and 60,000 deliveries a second | 11.6-12.0 | 43% | 318 | 78,000 |
| 12 `client` | Sockets, validation, seat maps | 5.7-6.3 | 44% | 4.8 | 9,000 |
| 18 `read` | The reads over the inline budget; writing deliveries | 3.9-4.5 | 31-39% | 5.7 | 11,000 |
| `flush`, `compaction`, `checkpoint` | Tables and the archive | 1.4-1.6 | 13% | 2.7 | 2,000 |
| `commit` | Slots, links, decoding batches | 1.2-1.3 | 47% | 1.7 | 15,000 |
| 3 `node` | Applying batches, pending writes | 1.2 | 10% | 1.1 | 4,000 |
| `evaluate`, `sequence` | Verdicts | 1.3-1.4 | 7% | 1.0 | 2,000 |
| 3 `watch` | Matching and encoding | 1.0-1.2 | 17% | 0.9 | 1,000 |
| `storage`, `segment` | Segments, SHA-256, HTTP | 1.4-1.5 | 23% | 2.2 | 5,000 |
| Emulator | | 0.9-1.0 | 52% | 1.3 | 7,000 |

No core was idle, and nothing waited for a disk. **The latency above the store's is waiting for a core.** Four workers in five are runnable at any time, and a hold passes through its worker twice:
the generator's lag alone had a p99 of 60 to 80. The `client` threads are running or runnable 93% of the time, so requests also queue inside them. The slowest holds were not traced singly.

## The limit

Unit costs are from profiles of the same code at scale 0.2; rates are those of scale 1.

| Work | Each second | Unit cost | Cores |
|---|---|---|---|
| A send and a receive for each request, response and delivery; connections share none | 350,000 | 14 + 5 µs | 6.7 |
| Evaluating a write, and applying it on three nodes | 96,000 | About 8 µs | 0.8 |
| LZ4 for the segment, the table and the archive | 430 MB | 1.1 ns a byte | 0.5 |
| SHA-256 in the node and in the emulator | 680 MB | 0.7 ns | 0.5 |
| JSON: validated twice, parsed once for the indexes | 430 MB | 1.1 ns | 0.5 |
| Copies: about 4 of a seat map and 10 of an order | 3 GB | 0.13 ns, estimated | 0.4 |
| Decoding and hashing the rows of seat maps | 7.5 million | 35 ns | 0.3 |

That is about 10 cores, or 67 µs a request, against 31 cores. The rest is mostly cache misses on the state of 10,000 connections, and switches between 400 address spaces: by the difference
between two runs, a switch to a worker costs about 30 µs.

A full machine hides every gain in cores, since threads that wait less handle fewer events in each wake-up. So the runs below compare latency.

## Options

One binary with a switch for each, one run each, on one machine.

| Switches | Holds | Generator lag p99 | Verdict |
|---|---|---|---|
| None | 105 / 268 | 60 | |
| No pings | 87 / 175 | 42 | Kept, as a delay that follows the holds' latency |
| No pings, and a cache of freed blocks | 70 / 132 | 29 | Built, then removed |
| No pings, and every seat map on its connection's thread | 184 / 679 | 28 | Worse. The rows below add one switch to this one |
| ... `SCHED_BATCH` for `client`, `read` and the workers | 151 / 699 | 25 | No gain |
| ... `client` threads poll at most every 0.5 ms | 337 / 5,969 | 38 | Collapse |
| ... each worker pinned to four cores | 163 / 526 | 30 | Within the noise |
| ... huge pages for the nodes | 98 / 385 | 32 | A gain, but [it stalls on untouched memory](compiler-settings.md), so it stays off |

- **Pings were a feedback loop.** A connection pinged after 50 ms of silence, so once holds took longer, many of them cost two further packets and a wake-up. While the holds' moving average exceeds 50 ms, the delay now follows it,
  as it does for bulk writes. A client then needs up to 150 ms more to leave a paused node. The row above has no pings at all, so it bounds the gain; the final rule, and failovers with it, were not timed.
  A first version took the median of three writes, from 40 ms on. It would have delayed failovers at the latency of `brief`, and under it one seed of `first_write_to_a_direct_table_takes_one_put` took 89 ms instead of at most 88, which was not traced.
- **Seat maps.** Updating a [cached page](page-cache.md) took three dependent misses and one move of half the page for each changed row. The rows are now prefetched in three passes and merged in one.
  Together with the cache of freed blocks, the user time of the `client` threads at scale 0.2 fell from 1.57 to 1.21 cores, while that of the workers stayed at 1.4 (one run each, on a busy machine).
- **Three small changes, not timed singly.** The watches' read of the progress, 6% of the requests, shares a packet with another request. The index of watched ranges compares inline prefixes. A client encodes
  into its thread's shared buffer.

The code of the benchmark's workers and of the emulator is unchanged.

### The allocator

`mi_wmalloc_small` was the largest symbol outside the kernel, with 0.9 cores: mimalloc goes through all free blocks of a page before it reuses one, so each allocation misses the cache. Commit `0911378a` put a stack of
freed blocks for each size and thread before it. Then three runs at scale 0.2, on a busy machine, gave each process one of three allocators. Figures are thousandths of a core.

| | mimalloc | With the stack | jemalloc 5.3, preloaded |
|---|---|---|---|
| A worker, mean of 25 to 29 | 20.6, 23.1, 18.0 | 20.5, 22.8, 17.3 | 20.4, 23.3, 17.7 |
| A follower's `client` threads | 642, 635, 556 | 634, 602, 563 | No follower drew it |
| The leader's `client` threads; its MiB | 530, 488; 605, 623 | | 450; 618, in the third run |

That is 2%, for 140 lines with `unsafe`, so it was removed. The misses probably move to the first use of the block. The gain at scale 1 above was one run, and later runs on a machine have warmer memory. Compilers emptied the caches
here, so an idle machine may show more.

## Wrong guesses

- The `read` threads took three times their share of scale 0.2, because the inline budget counts time in which a thread was preempted. Ignoring the budget saved 1.5 cores, but the `client` threads then had no idle time, and verdicts waited behind seat maps.
- A series with the release profile showed nothing: the host withheld 5 to 9 of the cores, and the variants answered 62,000-100,000 writes/s, all with failed reads.
- A series at `7723535f` met two new rules, an inline budget in CPU time and a credit limit that fell with the delay of the `client` threads. It answered 42,000 and 43,000 writes/s; with 6 `client` threads 57,000 and 64,000; with 8, 73,000;
  and with an inline share of a fifth 53,000 and 69,000. Both rules were changed afterwards, so it does not say how many threads are best.

## What stands in the way

**The target is not reached.** The best run had 70 / 132, with two switches that are not in the product. These changes have no valid run at scale 1, nor one of 60 s.

- The workers take 12 cores, 5 of them in the kernel, and no function of theirs takes over 3%. Without pings they still wait 30 to 40 ms at p99, and a hold passes them twice, while the target leaves 41 ms for all waits.
- The `client` threads are nearly always runnable. Six or eight instead of four are the next thing to time.
- By earlier entries, huge pages for the nodes' heap and for the code gain 5 to 8% each, but they depend on the machine.
- On memory that the host has yet to supply, page faults alone take the machine past its capacity.
