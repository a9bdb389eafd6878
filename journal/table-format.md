# The table format

## Problem

SlateDB built a row in 1.3 to 1.7 us on one serial task, a miss read 128 KiB, a check that a 1 MB row
exists read the megabyte, and the simulation could run none of it. The capacity goal leaves 4 us a write for checkpoints
and all compactions, and the read goal allows 1.2 GETs and 32 KiB for an uncached row.

## Candidates

A throwaway program built one table of 250,000 rows in memory with each candidate, always with LZ4 and about
16 KiB to a block or page. Figures are thread CPU time, the best of 15 passes in three runs, on a machine at a
load average of 30. The worst run was up to 1.7 times slower, so differences under 20% mean nothing.

- `tantivy-sstable` 0.27 offers only zstd, so a custom value codec compressed each block's values.
- `parquet` 60 had three columns and a page index. Its lookup is a lower bound: decoding one page of each.
- "Complete" adds what the engine needs around tantivy: the filter and a checksum when building, and
  conversion into the row blocks that merges and scans consume. Ours always includes these. Parquet never does.

| | Ours | tantivy, complete | tantivy, bare | parquet, bare |
|---|---|---|---|---|
| **300-byte orders, half random** | | | | |
| Build, ns a row | 529 | 454 | 375 | 452 |
| Merge scan, ns a row | 187 | 223 | 173 | 224 |
| Uncached lookup, us | 10.0 | | 9.6 | 12.1 |
| Bytes a row | 179 | | 175 | 177 |
| Bytes fetched for a row | 9,500 | | 8,200 | 9,500 in 3 GETs |
| **300-byte JSON** | | | | |
| Build | 677 | 667 | 598 | 668 |
| Merge scan | 147 | 207 | 139 | 193 |
| Uncached lookup | 7.7 | | 7.3 | 10.4 |
| Bytes a row | 128 | | 125 | 127 |
| **39-byte seats** | | | | |
| Build | 141 | 142 | 83 | 115 |
| Merge scan | 48 | 96 | 51 | 101 |
| Uncached lookup | 12.0 | | 20.0 | 37.4 |
| Bytes a row | 31.5 | | 26.4 | 23.8 |
| Bytes fetched for a row | 10,000 | | 11,700 | 8,500 in 3 GETs |

Parquet fails the read goal by its three GETs. tantivy is as good as ours at building and at looking up large rows, since
LZ4 is most of both, and it stores small rows in 16% fewer bytes. It is outside the 20% on two of the merge scans (19%, 41% and
100% slower) and on lookups of small rows. It also cannot copy a block: a merge that meets no other run rewrites
a 300-byte row in 200 to 230 ns with ours, against over 700 by decoding and building. So the format is our own.
A block is the row block's own bytes, compressed, so decoding is LZ4 and one pass that records offsets.

## Decisions

- **Checksums form a tree** from the checkpoint down, so a table needs no footer, and a valid block at the wrong
  offset or from another table is damage. SlateDB's footer had no checksum.
- **Values over 4 KiB follow their block.** A separate object would save copying them in compactions, but needs its own
  garbage collection. In a test, the headers of 20 MB of rows take under 50 kB.
- **One cache level**, of decoded blocks. The second level of 128 KiB chunks was what made a miss large. A scan
  instead fetches up to 8 blocks by its limit, and a long one uses windows of 1 MiB.
- **Warming needs three reads of a block.** Otherwise uniformly random reads would make each compaction fetch up to
  32,768 blocks that nobody reads again (an estimate; it was not run that way).
- **GETs have four budgets**: interactive, bulk, warming and background. With one queue, a 16 KiB read waits for
  every megabyte ahead of it.

## Absent keys

Against 10 runs with 50 million keys, `probe_keys` takes 690 ns a key, and 154 keys in a million are false positives.
I guessed that half of that was the search for each run's table. Probing one run at a time took 760 to 770 ns, and
one merged search for all runs 625 to 840 ns, so both were dropped. The profile has 80% of the time on the filter's three
loads, at about 20 ns each. Only a filter with one cache line to a key would help. A blocked Bloom filter has that, but SlateDB's
Bloom filter already sent 19 times as many absent keys to the bucket. A ribbon filter would have both properties and was not tried.

Finding all tables before reading any filter took a single `get_cached` of an absent key from 1,230 to 690-930 ns.

## Failures

- A long scan evicted the hot rows although the cache is scan-resistant. The scanner seeks to the successor of a block's last
  key, which finds that block again, so every block counted as read twice. A visit that yields no entry no longer counts.
- Sharing GETs undid the budgets: a small read waited for a bulk request for the same block that was still queued. Bulk
  requests are now shared under a key of their own.

## Uncached reads

`storage-benchmark read` reads 5,000 uniformly random rows a second, of 300 to 1,500 incompressible bytes, from ten times
the cache, through the emulator's `brief` profile. The load average was 110 to 170 on 32 cores, so only the counts are reliable.

| Run | GETs for a miss | Bytes for a miss | p50 / p99, ms |
|---|---|---|---|
| 2 million rows | 1.00 | 16,904 | 23 / 41 |
| 500,000 rows, twice | 1.00 | 16,861 | 23 / 150 and 21 / 69 |
| 2 million rows beside 500 readers of 1 MB rows, which completed 17,412 reads | | | 30 / 206 |

Cached scans were compared with the release at 10,000 reads and 10,000 writes a second, twice each. Both made 52 to 54 GETs a
second. The latencies were those of the overloaded machine (p99 87 and 482 ms for the release, 317 and 1,917 ms here) and need an idle one.

## Uncached writes

`run_neighbour.py uncached-writes --alone --node-flags='--cache-mib 64'` first gave p50 89 and p99 382 ms. The suspects were serial loads, the load budgets, the costly lane and
unhedged GETs. The cause was none of them: the generator runs at nice level 15, and builds starved it. In one run it reported a p50 of 3,350 ms, while a second client at
normal priority saw about 87 ms for the same kind of write. The benchmark now reports its generator's lag. The load path is unchanged.

Runs of 12 s, alternately, with the warm-up included. About nine writes in ten miss the cache.

| | Load average | Generator lag p99, ms | p50, ms | p99, ms | GETs a write | KiB a write |
|---|---|---|---|---|---|---|
| **Now** | 28, 16, 15 | 3, 1, 2 | 70, 70, 70 | 95, 102, 103 | 0.90-0.95 | 16-17 |
| Release | 22, 16, 13 | 2, 2, 1 | 70, 71, 69 | 107, 108, 106 | 0.90 | 128-130 |
| **Now**, 102 s, with compactions | 15 | 2 | 70 | 103 | 0.95 | 21 |
| Now, beside builds | 101, 144, 97 | 99, 65, 39 | 78, 84, 76 | 274, 236, 148 | 0.88-0.93 | 15-17 |
| Release, beside builds | 77, 117, 60 | 12, 17, 1 | 70, 82, 68 | 117, 134, 103 | 0.90 | 128-131 |

The last two rows suggested a regression. So both binaries ran at the same time, twice, with the generator at normal priority and load averages of 62 and 52: p99 was
112 and 105 ms, against the release's 114 and 108. A GET of 20 ms and a commit of 50 ms make the median, so no queue is left to remove.

Growing the generator's descriptor table before it starts took p99 from 110 and 135 ms to 109 and 118, which is within the noise.

## 200 million rows

`scale.py --rows 200000000 --duration 25 --interval 8`, once, at a load average of 125. The largest node peaked at 1,243 MiB
(1,173 with SlateDB), and two empty nodes served a strong read after 1.8 and 1.6 s (1.0 s with SlateDB, on a quieter machine; 1.0 to 2.4 s on a
busy one). Hold p99 was 98 ms, with the generator itself 17 ms late at p99.

## Shared reads without an owner

The first reader to miss a block held a guard of the cache, and later readers waited for it. A load nested two buffered streams, and the outer one stops
polling the inner one while it is full. An inner read could thus hold a guard unpolled while an outer read of the same block, evicted meanwhile, waited for it.
Transactions on 1,000 uncached rows then never ended, nor did any later reader of those blocks. The lock on a table's metadata had the same shape.

| Option | Result |
|---|---|
| Flatten the two streams | Not built: it fixes one caller, and any other buffered stream can bring the deadlock back |
| Spawn a task for each block | Not built: the crate has no runtime, and the store already runs each request in a task |
| **Share the response as a future that any reader drives** | Chosen. A reader holds nothing. Two threads that wake together may both decode one block |

One failure now reaches every reader of that request; before, each retried in turn. The simulation never found the deadlock, because its loads are small. A stress test
on a real runtime, which leaves reads unpolled on purpose, hangs with the guards and passes without them.
