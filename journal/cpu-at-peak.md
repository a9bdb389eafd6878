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

- **Pings were a feedback loop.** A connection pinged after 50 ms of silence, so once holds took longer, most of them cost two further packets and a wake-up. The delay now follows the median of the last three
  holds, as it followed a mean for bulk writes. A median ignores the one slow hold of a failover. It costs up to 150 ms more to leave a paused node, but only while holds usually take over 40 ms.
- **The allocator.** `mi_wmalloc_small` was the largest symbol outside the kernel, with 0.9 cores: mimalloc goes through all free blocks of a page before it reuses one, so each allocation missed the cache.
  A stack of up to 32 freed blocks for each size and thread returns a warm one. The workers are the same executable, so **a part of this gain is the benchmark's**; other programs that use the client do not get it.
  jemalloc has such a cache, but was not tried, since the documented memory depends on how the allocator returns pages. The first version linked the blocks, which touches each at its release; it was not timed against the stack.
- **Seat maps.** Updating a [cached page](page-cache.md) took three dependent misses and one move of half the page for each changed row. The rows are now prefetched in three passes and merged in one.
  With the allocator's cache, the user time of the `client` threads at scale 0.2 fell from 1.57 to 1.21 cores, and that of the workers stayed at 1.4 (one run each, on a busy machine).
- **Three small changes, not timed singly.** The watches' read of the progress, 6% of the requests, shares a packet with another request. The index of watched ranges compares inline prefixes. A client encodes
  into its thread's shared buffer.

## Wrong guesses

- The `read` threads took three times their share of scale 0.2, because the inline budget counts time in which a thread was preempted. Ignoring the budget did save 1.5 cores, but the `client` threads then had no idle time, and verdicts waited behind seat maps.
- A run with more `client` threads, and with the release profile, showed nothing: the host withheld 5 to 9 of the cores, and every variant collapsed to 62,000-99,000 writes/s with failed reads.
