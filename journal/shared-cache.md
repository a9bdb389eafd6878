# One cache across the nodes, and bounded metadata

`docs/design/shared-cache.md` describes the result. Times are in ms. Unless stated, a figure is one run on 24 cores of a busy machine, so counts and CPU time hold, and latencies do not.

## Problem

The guess was that flushes and merges were the background cost of the national on-sale. A profile of `b05d2346` at scale 0.55, without watches, said otherwise.

| Threads of all nodes | Cores before | After | Work |
|---|---|---|---|
| `flush`, `checkpoint` | 0.65 | 0.58 | 85 MB/s of orders, at 7 ns a byte. LZ4 is a quarter, once for the table and once for the archive. Gathering the rows is an eighth |
| `compaction` | 0.16 | 0.16 | The first tier |
| `storage` | 2.05 | 1.10 | 3,000 GETs/s before, nearly all for old orders, and 800 to 1,200 after. SHA-256 is 0.1 |

At scale 1, the 6,250 reads of old orders a second would alone pass the bucket's limit of 5,500. So the flush path was left as it is, and the reads were fixed.
At scale 1, after 15 s, flushes took 1.1 cores, merges 0.75, and `storage` 1.3, which includes the PUTs of segments. Later tiers add to the merges; no long run was profiled.

## The shared cache

`uncached-reads` of `benchmarks/run_cases.py`, for 12 s after the warm-up: six nodes with 512 MiB each, 2.2 GB of orders, and 5,000 uniform reads a second. The case first had 128 MiB of memory and of disk, which is a sixteenth of the rows and not the target's quarter.

| Build | GETs/s, of all kinds | For each read | Read p50 / p99 |
|---|---|---|---|
| `b05d2346` | 4,407 | 0.88 | 21 / 35 |
| Shared cache | 93 | 0.02 | 1.3 / 9.8 |

| National, scale 0.55, 12 to 15 s | GETs/s |
|---|---|
| `b05d2346` | 2,997 |
| Owners alone | 2,384 |
| **Owners that load whole chunks** | 783 to 1,203, in four runs |

On another machine, with the watches, it was 2,095 against 812 to 957. Owners alone gain little there, because a table is merged away before most of its blocks are read twice.

These options were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| What does an owner keep? | Decoded blocks, of twice the size. Exact compressed blocks, which a whole chunk yields only by decoding it | Pages of stored bytes |
| How is memory divided? | A fixed share for pages, which shrinks the hot rows of every node | One Clock-PRO cache. Pages are read by all nodes, so they outlast the decoded blocks of uniform reads |
| Who owns a table? | Its writer, which needs no download. With three nodes the checkpointer writes nearly all, and a restart loses the mapping | Rendezvous hashing of addresses, for each MiB |
| When is a chunk loaded whole? | Always: a read of 9 kB then moves 1 MiB, for nothing once the tables exceed the caches | Once, while all tables fit |
| How does a purge reach the pages? | A third cache with erasure generations | They belong to the open table. A node that lacks the table does not serve it |
| A silent owner | A fixed bypass after any hedge, which one slow GET in a hundred would keep on | A bypass only if it has answered nothing meanwhile |

The disk cache made one system call for each 4 KiB, which is 256 for a chunk. It now makes one for up to 64 adjacent pages. That was not timed alone.

Whether loading chunks costs the holds anything is not known: both machines were too contended. Hold p50 was 46 without and 57 with it on one, and 59 without and 51 to 74 with it on the other.
For the same reason, two background threads instead of eight, and `SCHED_IDLE` instead of nice level 5, were tried without a result. `SCHED_IDLE` had the lower hold p99 both times, 96 against 112 and 96 against 142 to 161, so it deserves a run on an idle machine.

## Small writes

With `small-indexed-400000`, a flush of 360,000 writes took 2.1 to 2.7 s on a contended machine. A flush of inline values stays on the checkpointer, which has two slots, so about 300,000 writes/s were answered and the rest refused.
The next step is to send such a flush to another node while both slots are taken.

## Bounded metadata

The leader probes about 20 filters for each new key, so an evictable filter would put a lock or two atomic operations into that loop. Instead the first GiB is resident and read as before, and only the rest is in the cache.
Plain eviction would load 2 MB of filter for one lookup once the filters exceed the cache. So a lookup reads the block instead, until those reads have cost as much as the filter.

Only small limits were tested: `tables::metadata`, and the simulation's nodes with a cache of 8,000 bytes. No database past the real limit was run.

**Not done.** A write of a new key still needs its filters on the leader, so 1.5 billion such keys need a `--cache-mib` near 5,600 to keep the latency of a small database.
Each checkpoint still stores the whole manifest, and every node decodes it. A manifest in parts needs a new format.

## Growth on limited links

`--storage-profile s3 --link-mbit 200 --order-bytes 2400`, with 3,000 writes/s for each node. The runs are too short for the second tier of merges, so they do not show what is sustained.

| Nodes | Seconds | Orders, MB/s | Failed writes | Hold p50 / p99 | Largest node, MiB |
|---|---|---|---|---|---|
| 3 | 25 | 18.8 | 0 | 29 / 60 | 671 |
| 12 | 25; 35 | 75.0; 75.0 | 0 | 50 / 141; 50 / 110 | 1,181; 1,261 |

With 12 nodes a flush of 256 MiB took 19 to 21 s on its link, so every node held about 25 s of layers. Smaller flushes would free them sooner, at the price of more runs to merge. That was not tried.
