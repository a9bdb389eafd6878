# Write throughput

## Problem

The target is 300,000 writes/s from 4,000 processes at p99 120 ms. With 24 workers, which cost little CPU, the
cluster levelled off at 156,000 to 172,000/s, with the leader's one thread at 90% of a core and everything else below 50%.

That thread spent 6 to 8 µs on a write, twice what the microbenchmark in `state-layers.md` gives for the same mix.
The difference is memory latency: submissions arrive from other cores, and the indexes and filters exceed the caches.
Its profile at 134,000/s:

| Work | Share |
|---|---|
| Looking a row up in each layer and in each run's filter | 28% |
| Cloning, dropping and allocating buffers | 13% |
| Inserting each uncommitted write into a map, and removing it at its commit | 12% |
| Encoding and compressing the batch | 9% |
| First touch of each submission | 9% |
| Summarizing all uncommitted entries again for each read barrier | 8% |

The next sections, up to "Work on other threads", describe the first round of changes, which ended at `f8064f9`.

## Roofline

| Resource | Cost | Limit |
|---|---|---|
| The leader's thread | 4.1 µs a write after the changes below | 240,000/s |
| The checkpoint writer | 310,000 rows/s (`storage-engine.md`), 1.2 rows a write | 260,000/s |
| System calls of the three nodes | 8.4 a write at 15,000/s; 1.7 at 150,000/s | |
| Context switches of the three nodes | 3.3 a write at 15,000/s; 0.4 at 150,000/s | |
| CPU of the three nodes | 150 µs a write at 15,000/s; 58 µs at 150,000/s | |
| Loopback traffic, all processes | 5.2 kB a write at 15,000/s; 2.7 kB at 150,000/s | |
| 400 workers, woken for each request | 78 µs a request | 410,000/s on all 32 cores |
| 4,000 workers, woken for each request | 133 µs a request, since each runs with cold caches | 240,000/s on all 32 cores |

The node figures are `perf stat` over 3 s of `719c9bf`; the worker figures are from profiles of `c806c34`. So on one
32-core machine, 4,000 workers cannot offer the target rate even to a database that uses no CPU.

## Options

Acknowledged writes/s, in thousands, of `slotdb bench onsale --rate 350000 --workers 24 --duration 5` on an
otherwise idle 32-core virtual machine. Three rounds; each row switches one change off in the same binary.

| Variant | Rounds | Verdict |
|---|---|---|
| Release `c806c34` | 172, 168, 156 | |
| All changes | 203, 220, 207 | |
| Without grouped probes | 179, 194, 196 | They gain 11%. Kept |
| Without huge pages | 199, 225, 196 | No gain. Removed |
| Without the layer filter | 233, 218, 220 | A loss. Removed |
| Without freeing batches on another thread | 215, 228, 208 | No gain. Removed |
| Without all four | 175, 176, 194 | The rest gains 10% over the release. Kept |

- **Grouped probes.** The rows of 64 submissions are looked up in short loops before any is sequenced, so the
  processor overlaps their cache misses. A row that is absent from committed state then needs only the overlay.
- **The rest** is an overlay that points into the batches and is cleared a generation at a time, one digest of each batch
  for read barriers, and fewer repeats when slots start late (`slot-policy.md`). They were not separated further.
- **Huge pages** (`3d1f5a6`). A background thread touched the allocator's next 64 MiB, so that no other thread took
  the fault. It also doubled a node's memory at peak load, from 125-165 to 240-310 MiB.
- **The layer filter and the batch release** (`9bca26c`). A Bloom filter in front of each layer's hash table made the
  probe loop branch-free, but added a cache miss to each append.
- **Whole-program optimization** (`lto = "fat"`, one code generation unit) gave 191, 237 and 207 against 193, 214 and 199.
  That is within the noise, and the build takes 400 s instead of 150. Not adopted.

## The load generator

Workers share the machine with the nodes, and near saturation they delay the leader's thread. Single runs at
220,000/s offered by 400 workers, without and with whole-program optimization:

| Workers | Acknowledged/s, thousands | Hold p99, ms |
|---|---|---|
| Nice level 15 | 189, 194 | 272, 326 |
| `--idle-scheduling` | 201, 220 | 264, 155 |
| `--timer-resolution-ms 5` | 213, 131 (the host was busy) | 261, 818 |
| Both | 219, 212 | 143, 297 |

With neither flag, 4,000 workers that offered 200,000/s took 27 of 32 cores and left the nodes 9,300 writes/s. With
both, they carried 120,000/s. Latency still counts from each request's scheduled start.

## Wrong guesses

- **Huge pages looked like a gain of 34%** in one pair of runs on a machine that was also compiling. Identical runs
  there varied from 147,000 to 250,000/s. Three of four changes that a profile justified did nothing on an idle machine.
- **The first prefault thread did nothing useful,** because the allocator returns a block of 32 MiB or more at once.
- **Treating a large set of uncommitted entries as "everything is written"** made the barrier's summary free, but a bulk
  load then delayed strong reads of other tables. An existing test caught it.

## Work on other threads

After the first round the profile was flat, and nearly all of it was cache misses. Of the leader's thread, probing took 21%,
applying and later freeing batches 14%, encoding 12%, ingress 10% and read barriers 5%. So the thread should touch less:

- **Compute jobs.** The state machine emits a pure job and gets its result as an input, so it still has no threads, and the simulator
  delays and reorders the results. Jobs start only at 32 waiting submissions or a batch of 128 KiB. A batch at peak load has about 20 KiB.
- **Probe jobs** search the checkpoint and the sealed layers, which never change. The sequencer then checks only the layers written
  since. An old probe therefore loses its value gradually. Validating against the overlay alone would have been cheaper, but
  every probe would expire once the queue was longer than a commit, which is when it is needed most. That was not built.
- **Prepared inserts.** The job also builds the entry of an insert into a table without indexes. The sequencer reads neither its key nor its value.
- **Compression jobs.** A payload does not depend on its position in the log. One batch is compressed at a time.

Acknowledged writes/s, in thousands, of `slotdb bench onsale --rate 400000 --workers 24 --duration 4 --request-timeout-ms 3000`
on an otherwise idle 32-core virtual machine, in three rounds. No run had a violation. The send window (`overload.md`, as of
`7fb1bdd`) is held open from the third row on, and each later row changes one thing from the third.

| Variant | Rounds | Verdict |
|---|---|---|
| Release `f8064f9` | 169, 210, 193 | |
| All changes | 282, 271, 298 | |
| With the send window open | 339, 341, 312 | |
| Without probe jobs | 281, 256, 244 | They gain 27%. Kept |
| Without compression jobs | 299, 275, 286 | They gain 15%. Kept |
| Without prepared inserts | 314, 290, 303 | They gain 9%. Kept |
| Without the three changes under "No gain" | 344, 342, 378 | Removed |
| With freed memory kept for 30 s instead of 1 s | 363, 393, 370 | It gains 13%. Kept |

These were measured only by profiles, one run each, on a shared machine:

| Change | Before | After |
|---|---|---|
| A layer shares its batches' entries instead of cloning effects, with sizes measured at decoding | Followers' threads 57% and 45% busy, leader's 97%, at 144,000/s | 38%, 29% and 89% |
| Each batch's keys are hashed once for read barriers | 5.9% of the leader's thread | 3.0% |
| A layer's size is read without its lock | 2.2% | Under 0.8% |

Sharing entries keeps each entry's header until its layer is released. At 50,000 counter changes a second, a node's peak memory rose from 170 to 190 MiB.

### Sustained load

`slotdb bench onsale --workers 400 --idle-scheduling --timer-resolution-ms 5 --duration 12`, on the same kind of machine, at `b4b0410`:

| Offered, and variant | Acknowledged/s, thousands | Hold p50, ms | Hold p99, ms | Refused, thousands |
|---|---|---|---|---|
| 250,000 | 251, 250, 250 | 74, 76, 73 | 194, 123, 127 | 39, 69, 70 |
| 300,000 | 216, 298, 300 | 97, 87, 89 | 473, 275, 203 | 1,156, 20, 0 |
| 300,000, send window open | 301, 288, 300 | 88, 154, 96 | 206, 404, 198 | 0, 122, 0 |
| **300,000, freed memory kept for 30 s** | 301, 301, 300 | 78, 83, 89 | 153, 144, 163 | 31, 0, 145 |

The refusals include the warm-up, in which the load starts at its full rate and the send window is still small. The workers were 30 to 42 ms
late at p99 in the last row, and the busiest node used 4.9 to 5.3 cores and 1.8 to 2.1 GiB. The allocator's setting applies to the
whole `slotdb` command, so some of its gain may be in the workers and the emulator. In one 60 s run at peak load with 2,000 reads/s, the three
nodes peaked at 297, 302 and 496 MiB on the release, 292, 318 and 490 with the delay of 1 s, and 334, 359 and 523 with 30 s.

### No gain

Each of these removed a visible share of a profile, and none raised the rate. The first three were switched off together.

- Freeing answered submissions on another thread.
- Prefetching queued submissions in the driver, 16 at a time.
- Prefetching values before they are encoded.
- An `IndexMap` for pending submissions, whose table is far smaller. Lookups stayed at 15% of the leader's thread: under this load
  even a small table has left the cache by its next use, and each hit now missed twice.
- **Shorter hops:** a timer slack of 1 ns, collecting submissions every 60 µs instead of 250, and dispatching outputs right after completions.
  Together they cost 15 to 20% more CPU. Hold p50 / p99 in ms, three rounds:

| | Peak load, 10 s | 50,000 counter changes a second, 6 s |
|---|---|---|
| Release `f8064f9` | 49.2 / 71.4, 48.5 / 69.6, 48.5 / 68.2 | 50.9 / 70.7, 51.7 / 71.5, 50.1 / 70.3 |
| `b4b0410` | 49.7 / 70.1, 48.4 / 67.5, 49.1 / 69.7 | 50.4 / 70.6, 50.8 / 73.1, 49.1 / 68.6 |
| With shorter hops | 49.6 / 69.8, 49.0 / 69.6, 48.5 / 69.7 | 50.3 / 70.4, 49.7 / 71.4, 50.0 / 70.7 |

## Not built

- Applying a batch from hashes that its compression job computes: perhaps 4% of the leader's thread.
- Evaluating transactions in probe jobs. Holds are 13% of the writes, and evaluating them takes 15% of the thread. An expiry depends on the batch's time.
- Compressing two batches at once. At 300,000/s slots start late, 203 to 223 a second instead of 241, which also turns repeats off.
