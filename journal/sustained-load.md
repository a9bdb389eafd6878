# Sustaining the national on-sale

## Problem

At scale 1 the preset held for some seconds and then collapsed. The guess was work that grows with the database. `benchmarks/sample_timeline.py` was written to show it.
Each figure is one run on 32 idle virtual cores with 3 nodes, unless stated. *Few clients* means `--workers 16 --connections 160 --watch-count 0 --timer-resolution-ms 1`.

| Scale 1, `1097a9c7` | Cores in all | Result |
|---|---|---|
| The preset | 30 | Every core is busy from the first second. The flush threads have a low priority, so a checkpoint comes every 5 s, and a node grows to 7 GiB |
| Few clients, 100 s | 26 | The orders' 78 MB/s are stored throughout, with a checkpoint every 1.4 s and 4 GiB on the largest node |

**So the guess was wrong: on one machine the collapse is the CPU of 10,000 connections and 20,000 watches.** Flushes and merges were flat. Four other things were wrong:

1. The `storage` threads grew from 0.9 to 3.1 cores. Each flush and merge made its rows cold, so owners downloaded every table again, and missed 2,700 times a second meanwhile.
2. The checkpointer flushed the first range itself, and that was nearly every range. Idle nodes did not take turns either.
3. On 12 separate machines, a flush sent 200 to 280 MB in one second, and the writes through that node then took 400 to 1,100 ms.
4. By the code, a flush's GETs and PUTs fell to 100 a second on each node once client reads reached the bucket's limit, while segments arise at 500.

## Roofline

For an order of 2.4 kB, which is 1.25 kB stored. The times of LZ4 and SHA-256 are from profiles, and the others are estimates.

| Step | Passes with two merges | µs each | µs |
|---|---|---|---|
| LZ4: table, archive, merges | 4 | 2.6 | 10.4 |
| Decompression | 3 | 0.4 | 1.2 |
| SHA-256 of a PUT: segment, table, archive, merges | 5 | 0.6 | 3 |
| Copies through the kernel | 8 | 0.3 | 2.4 |
| Sorting and filters of 3 keys | 3 | 1.5 | 4.5 |
| Total | | | 21.5; with one merge 16 |

The least transfer with one merge is 4 stored sizes up and 2 down, or 7.5 kB.

| Scale 1, few clients, seconds 30 to 60, with one merge | Before, `04eabeb1` | After, `f752a175` |
|---|---|---|
| `flush` and `checkpoint`, cores | 1.1-1.3 | 1.2-1.3 |
| `compaction` | 0.44-0.52 | 0.43-0.45 |
| `storage`, which also serves reads | 3.4-3.8 | 1.17-1.20 |
| All three for each order, µs | 82 | 45 |
| GETs of tables a second; MB/s | 2,270-3,190; 330-370 | 270-300; 100-113 |
| PUTs of tables, MB/s | 176-216 | 176-184 |
| Bytes to and from the store for each order, without the log | 12.1 kB | 7.8 kB |

The bytes are at the limit of this design, and the CPU is 2.8 times the estimate. No function has more than a third of its threads' time: LZ4, then the cache misses of gathering rows.
The checker did not finish within these two runs' timeout, so they have no latencies. The changes were timed together. The gain in `storage` and in GETs can only be that of the cache.

## The writer owns the table

| Option | Result |
|---|---|
| Owners load a new table before the checkpoint is used | Not built. It removes the misses but not the bytes, and a step of 8 GiB would delay the checkpoint by seconds |
| The manifest names the owner | Not built. It needs a new format, and a rule for nodes that leave |
| Values apart from keys, which no merge moves | Not built. It saves two passes, but makes a scan random reads, and needs its own collection and erasure |
| **The writer tries ids until the rendezvous hash selects itself** | No transfer, and no state. A table then has one owner instead of one for each MiB |

The disk cache is direct-mapped, so by calculation the two later copies of each row would have overwritten most of a table within its life. The writer also tries ids until the copy displaces no live one.
A read that an owner serves pays for 256 KiB of such copies, so a database that nobody reads writes none.

Whole tables were cached only while all fit, so the hit ratio fell to nearly 0 at once. Now the ids select as many as fit. The first version loaded an evicted chunk again after 4 misses.
With caches of 8 MiB that doubled the downloaded bytes, from 110 to 220 MB/s, so the count now doubles.
Before that change, `uncached-reads` on a busy machine took 0.02 to 0.05 GETs a read, as with an owner for each MiB.

## Pacing

| Option | Result |
|---|---|
| The window of transfers alone | It fills the link by design, and cannot slow one upload of 32 MiB |
| A rate from the node's recent transfers | Not built. By calculation it takes 12 s to reach 700 MB/s |
| A rate from the log's | Not built. It falls when writes are refused, which is when it must rise |
| **64 MB/s, divided by one less twice the backlog's share of its limit** | It needs no estimate and no timer |

Uploads start at the pace, and each body is sent at it. One shared queue of frames would have made each upload slower than the 20 MB/s below which a route repeats it through a peer.
The checksum of a table also held one of the two `storage` threads for 20 ms, beside the PUTs of segments.

| Scale 0.4, few clients, 6 nodes, `--link-mbit 2000`, 22 s | Hold p50 / p99 / p99.9, ms | Seat map p99 | Checkpoints a second |
|---|---|---|---|
| Before | 34.6 / 46.0 / 51.9 | 7.3 | 0.7 |
| After | 33.2 / 42.9 / 47.6 | 4.9 | 0.2 |

The second run had hardly begun its first merge. On 12 separate machines at scale 1, a node's highest second of uploads fell from 226 to 164 MB, and the median of a node's hold latency was 88 to 90 ms in seconds with 30 to 120 MB sent, and no higher with more.

**The price is lag.** A flush takes 4.6 s at the lowest pace, so starting nodes replay more slots. On those machines, whose slowest node lost 60% of its CPU to its host, 12 s of the log waited for a checkpoint,
with 1 GiB of layers; orders are refused from 1.5 GiB. Flushes of 128 MiB would halve that, for a third of a further merge and more runs to probe. That was not tried.

## Two billion keys

`benchmarks/storage/scale.py --keys 2000000000`, at scale 0.3 with few clients. The loaded values are empty, and the metadata has its real size: 28,351 tables, and a checkpoint of 4.7 MB.

| `--cache-mib` | Seconds | Answered of 29,000 | Holds | Order p99 | Largest node, MiB | An empty node serves after |
|---|---|---|---|---|---|---|
| 6,144 | 22 | All | 32 / 48 | 148 | 5,944 | 2.8 s |
| 1,024, the default | 10 | 10,400 | 36 / 8,725 | 9,969 | 4,056 | Not measured |

**What stands in the way at the default:** the leader probes 1.33 billion keys in seven runs, whose filters take 3 GB. It holds 1.4, and the other probes exhaust the bucket's GETs.
Fingerprints cut to 8 bits would fit, but by calculation 5.5% of the orders would then read a block. So the probes must move to the tables' owners, during the segment's PUT. That was not built.

The whole manifest in each checkpoint did not stop these figures, so it was left. At scale 1 it is 3 MB/s to each node.

## A restart with a full backlog

A step of the replay counted only the batches' own bytes, so one layer took all 2 GiB of referenced values, and one flush loaded them. The peak was 5,145 MiB.
Sealing by the referenced size left 4,293, because the checkpointer's own range ran beside two jobs. A large range of referenced values is now always a job, which leaves 4,003.
Each is one run. That is close to the 4 GiB that the manual asked for, and scale 1 on three nodes takes 4,206, so it now asks for 6 GiB at the highest rates.

## Not done

- No run of 10 minutes, so the second tier of merges was not measured.
- The reads of jobs now precede those of clients at the bucket's limit. Only a unit test shows that. With 12,000 writes/s beside scrapers, the old build kept up too.
- A flush of inline values goes to another node while the checkpointer runs two. That was not timed.
- A starting node reads every slot since the checkpoint, although each batch is in about ten. At scale 0.3 one such node was enough for the bucket to refuse GETs.
