# The engine under the checkpoints

This is the choice of format 1. `table-format.md` and `compaction.md` describe what replaced it.

## Problem

State must grow past memory, an empty node must serve within 3 s, and stale checkpointers must be
harmless without clocks. The sequencer also checks every order's id for absence without awaiting. At
300,000 writes/s it has 3.3 us for each write in all.

## Candidates

`benchmarks/storage` wrote 20 million on-sale rows (three orders of 256 bytes to each seat) in
checkpoints of 300,000, then read them on one thread of an empty node. The bucket was the emulator's
`brief` profile and every cache had 1 GiB. Each column is one run on a 32-core virtual machine that
other jobs kept at a load average of 100 to 260, so only large ratios mean anything. CPU time includes
generating the rows and the emulator.

| | SlateDB 0.18, WAL off | fjall 3.1, files copied to the bucket | SlateDB's tables, own reader |
|---|---|---|---|
| Absent order | 50 us | 3.7 us | 1.6 us |
| GETs for each absent order | 0.29% | 0 | 0.015% |
| Cached seat | 43 us | 19 us | 7 us |
| Seat that is not cached, p90 | 31 ms | 0.04 ms | 29 ms |
| Cached scan of 200 seats | 1,086 us | 260 us | 100 us |
| First read on an empty node | 0.5 s | 12.4 s | 0.2 s |
| Ingest, rows/s | 106,000 | 666,000, without uploads | 91,000 |
| CPU for each row | 14 us | 3 us | 11 us |
| PUT and LIST for each checkpoint | 22 | not measured | 6 |

fjall ingests sorted runs directly and costs a quarter of the CPU. It reads only local files, though,
so an empty node downloads everything first: 12 s here, and ten times that at 200 million rows. Its
ingest figure is also flattered, because the run did not wait for compactions.

SlateDB reads lazily, but only through an async iterator stack, which is 15 times the sequencer's
whole budget. Its `DbReader` also finds the manifest by listing, and by default writes to it.

## Choice

SlateDB builds and compacts tables. The rest is replaced through its public extension points:

- **A private manifest.** The object store that SlateDB sees keeps all but tables in memory, and each
  checkpoint object embeds the manifest. A new writer seeds its memory from the parent checkpoint.
  Sharing the manifest would have meant fencing on each change of duty, polling when idle, and a tree
  that can be ahead of the published checkpoint. The cost is that a change of duty discards running
  compactions.
- **Binary fuse filters**, as a `FilterPolicy`, held in memory. At 18 bits a key, SlateDB's Bloom
  filters sent 19 times as many absent keys to the bucket.
- **A merge over `SstReader` blocks**, which is synchronous when they are cached.
- **One PUT for each table**, of up to 48 MiB, in place of multipart uploads.

Not built: an LSM tree of our own. It could write sorted changes straight to a table, and fjall's
figure suggests that this would save two thirds of the CPU. SlateDB moves each row through a B-tree,
a skip list and several boxed async iterators, and its profile is flat: no function has over 9%.
This is the next step if checkpoint CPU, about 3.4 cores at 300,000 rows/s, becomes the limit.

## Keeping hot rows cached

The first plan was a row and range cache, carried forward by applying each checkpoint's changes. It
would have had to be correct across reloads and skipped checkpoints, and the first read of each of
600,000 seat rows would still have been a GET. Caches keyed by immutable table cannot be stale, and a
chunk of 128 KiB brings in thousands of neighbouring seats. To survive compactions, a node samples up
to 32,768 ranges that it reads, and fetches their chunks from new tables before it switches.

The disk cache is off unless a directory is given. It is one direct-mapped file whose checksums are
seeded with the key, so it needs no recovery. Its gain was not measured: the on-sale's hot rows fit in memory.

## Tuning

| Change | Absent order | Ingest, rows/s | Load average |
|---|---|---|---|
| As in the table above, at nice level 10 | 1,572 ns | 91,000 | 100-260 |
| Nice level 5, and the run in a scheduling group of its own | 1,085 ns | 219,000 | about 130 |
| Tables found by 16-byte integer prefixes; checkpoints of 900,000 rows | 864 ns | 310,000 | about 170 |

A checkpoint has about 0.6 s of fixed latency (estimated: two GETs, building the last table, three
PUTs), so the rate rises with its size. A node that falls behind writes larger ones. The writer first
slept for a second after each checkpoint to respect the limit on overwriting the floor, which added to
that latency; now only the floor's PUT waits.

## Keeping up with 300,000 writes/s

Once the leader carried 250,000 writes/s, each checkpoint was larger than the last, and a node reached 2.4 GiB within 14 s. Two serial
steps mostly waited for rows that are scattered in memory: merging the layers' sorted runs compared keys through pointers, and one
task copied the rows into SlateDB's batches. All changes are now sorted once by a 24-byte prefix, and four tasks build batches ahead
of SlateDB's one writer. One run each at 260,000 writes/s offered, on a shared machine that was busier during the first:

| For each row | Before | After |
|---|---|---|
| Collecting and sorting, with the publication's fixed latency | 1.2-1.6 µs | 0.9-1.1 µs in checkpoints of 500,000 rows |
| Building batches and inserting them | 2.9-3.7 µs | 1.3-1.7 µs |
| Rows a second, overall | 175,000-205,000 | 270,000-350,000 |

On an idle machine at 300,000 writes/s, checkpoints of 500,000 to 620,000 rows took 1.4 to 1.8 s, and no write was refused for memory in
12 s. That is little more than the load needs. What remains serial is SlateDB's insertion into its skip list, so the next step is
still to write sorted changes straight to a table. SlateDB has no public interface for that.

## Failures

- Dropping SlateDB's runtime without closing it made one of its tasks panic at a change of leader.
- One unanswered GET blocked every read of its chunk for the client's 30 s timeout. GETs are now
  repeated after 150 ms.
- An SST's footer has no checksum. A flipped bit in it gave a range error that named no object.

## Large databases

`benchmarks/storage/scale.py` ran the peak load for 60 s on a loaded database, with orders of 32 bytes.
One run each, on the same shared machine.

| Rows | Hold p50 / p99, ms | Peak memory of a node, MiB | Empty node to first strong read, 3 starts, s |
|---|---|---|---|
| 2 million | 49.8 / 71.7 | 399 | 0.39-0.56 |
| 20 million | 50.4 / 71.8 | 703 | 0.58-0.67 |
| 200 million | 51.0 / 72.7 | 1,173 | 0.99-1.05 |

There was no violation. An earlier run at 200 million rows, with other on-sale runs beside it and no
idle core, had a hold p99 of 137 ms and starts of 1.0 to 2.4 s. With one slot in flight, hold p99 was
161 ms at 2 million rows and 164 ms at 200 million.

The effect of warming on range reads is tested but not measured: this machine could not carry 40,000
reads a second. At 8,000 a second, read p99 was 25 ms, and it is not known how much of that was
cache misses and how much the scheduler.

## Thirty minutes with leader kills

| Run | Kills | Largest node, MiB | Most objects in the bucket | Worst hold | Violations |
|---|---|---|---|---|---|
| 30 minutes, commit a8c8094 | 14 | 722-855 in each 5 minutes after the first; peak 1,220 | 19,728 | 18.8 s; 451 ms after the first 200 s | 197,216 late visibilities |
| 8 minutes, commit 40827b5 | 15 | Peak 620 | 18,663 | 518 ms | 0 |
| 30 minutes, commit c806c34, 8 cores | 14 | 584-736 | 19,138 | 500 ms | 0 |
| 30 minutes, commit 719c9bf, 8 cores | 14 | 588-699; peak 802 | 19,295 | 608 ms | 0 |
| 30 minutes, commit 9e4bcc4, 32 cores | 14 | 545-751 | 19,429 | 482 ms | 0 |

In the first run, memory and the object count were flat, and from 200 s on the median of the p99s of 100 ms intervals
stayed between 65 and 68 ms. No run had a safety violation. That run was not a pass. From
second 110 its median latency rose to 366 ms with no fault injected, while other jobs oversubscribed
the machine. The first kill then set off 30 s of duelling leaders, in which 144,719 writes failed and
direct rows were folded late. CPU starvation is the likely trigger but is not proven. The three later
long runs have the election backoff and the bounds on the direct path, and none collapsed. In the run of `719c9bf`
the median p99 rose from 68 to 77 ms over the last ten minutes; it did not in the other two.
