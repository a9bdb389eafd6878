# Writing checkpoints and compacting tables

## Problem

SlateDB's writer put each row in a B-tree batch and then in a skip list, on one thread. That ended at 270,000-350,000 rows/s and took
11 µs of CPU a row (`storage-engine.md`). Its size-tiered compaction never ran when writes slowed, so a million deleted rows
kept 996 MiB, and the head of a queue lay behind every removal. The simulation could not run it and used a map in its place.

The target is 1.3 million rows (330 MB) a second, at 4 µs a write, which is 3.3 µs a row, for checkpoint and compaction together.

## Roofline

Estimates for a row of 250 bytes, made before the code was written.

| Step | Bound by | Checkpoint | One merge |
|---|---|---|---|
| Find the row's partition | One cache miss on the key, 4 comparisons | 0.06 µs | |
| Sort or merge | 17 or 4 comparisons of 32-byte references | 0.10 | 0.05 |
| Gather or decompress | 5 overlapped cache misses; LZ4 at 2 GB/s | 0.15 | 0.20 |
| Compress | LZ4 at 500 MB/s | 0.50 | 0.50 |
| Filter, checksum | | 0.10 | 0.10 |
| PUT and GET | Copies through the kernel | 0.15 | 0.30 |
| Total | | 1.06 | 1.15 |

So the budget pays for the checkpoint and two merges. Leveled compaction rewrites a row about ten times in each level and is out.
Tiers of 8 reach runs of 64 s of load with two merges, and need a third after 9 minutes.

The floor is overwritten at most once a second, so a checkpoint holds about 1.1 s of writes, near 500 MB of layers. The old limit of 512 MiB
for one checkpoint was therefore itself a limit of about a million writes a second. It is gone: a checkpoint now holds 32 bytes a row and 16 tables.
A node keeps layers for the second in which they fill, the second in which they are written, and until it next polls the floor.
Polling each second made that over 3 s, or 1.5 GiB. A node now polls five times in each observed interval between checkpoints.

## A checkpoint

Split keys from a sample make partitions of one table. Tasks distribute references, and then one task sorts and builds each partition.
Sorting each layer and merging the sorted layers was not built: it orders each row twice. Seat and expiry keys share more than the 15 bytes of a
prefix, so equal prefixes are sorted again by their next 15 bytes. A comparison never follows a pointer.

## Measurements

`checkpoint_benchmark` writes one checkpoint a second of on-sale rows to a store in memory, whose GET takes 30 ms and PUT 300 ms. Its CPU times
are those of the engine's threads, and exclude HTTP. One run each, on a 32-core machine at a load average of 50 to 140.

| Rows/s offered, seconds, merge width | Rows/s | Checkpoint p50 / max | Checkpoint, µs a row | Compaction, µs a row | Bytes written for each stored | Most runs |
|---|---|---|---|---|---|---|
| 1,300,000, 80, 8 | 1,304,694 | 0.74 / 2 s | 1.18 | 0.68 | 1.9 | 22 |
| 140,000, 75, 8 | 141,049 | 0.40 / 0.70 s | 1.00 | 1.12 | 2.1 | 20 |
| 140,000, 75, 4 | 141,029 | 0.41 / 0.93 s | 1.01 | 1.49 | 2.8 | 12 |

That is the first version, untuned, so no gain of a single step is known. The first run ended before its second tier's merge did. A merge costs about
0.7 µs a row, so two merges and the checkpoint should take 2.6 µs a row, or 3.1 µs a write; a run of minutes was not made. An earlier attempt at
1,300,000 rows/s shared a scheduling group with a load average of 130. Its threads, at nice level 5, got about one core, and it was stopped.

| Case | Release | Now |
|---|---|---|
| Bucket after deleting a million rows of 1,000 bytes | 996 MiB after 7 minutes | Under 1 MiB after 30 s |
| Head of a queue after 3.3 million deletes | Grows without bound | One page, 1 ms |
| PUTs a second at 15,000 and at 500 writes/s | 245 and 56, with LISTs | 216 and 55, on a busy machine, where fewer slots are written |

While 28,000 rows a second were being deleted, the head took 2 to 4 pages: removals wait up to 5 s in memory and 10 s for the next search.
The million deletions took 32 s and caused 1,266 MiB of table PUTs, because the range was compacted again each time a fifth of it had become garbage.

## Reclamation at full size

`run_neighbour.py reclamation --alone --duration 660` deletes nine tenths of a million rows of 1,000 bytes, with the default retention of 60 s. One run each,
at the same time, at load averages of 50 to 240.

| Tables in the bucket, over the live data | 55 s | 110 s | 165 s | 220 to 660 s |
|---|---|---|---|---|
| Release | 29.5 | 29.5 | 29.5 | 29.5 |
| Now | 13.3 | 1.02 | 1.15 | 1.02 |

An earlier run of 100,000 rows with a retention of 5 s stayed at 8.06 for its 84 s. The guess that compaction had waited for the age limit is not supported: a repeat
reached 1.02 within 28 s, and had 1.27 from 126 s to its end at 168 s. The likely cause, not confirmed, is that an idle checkpoint that only collects waits a minute whatever the retention.

`queue --alone --rows 10000000` missed the target. Most of a queue's rows are inserted and deleted between two checkpoints, and the checkpoint still wrote their
removals. It now probes the parent's filters, which are in memory, and omits a removal that hides nothing. Only removals pay for the probe.
The first two rows ran at the same time, at a load average near 70.

| Pages to find the head, by time since the last delete | 0-3 s | 4-13 s | From 14 s |
|---|---|---|---|
| Every removal written | 27 | 4 | 1 |
| **Needless removals omitted** | 5 | 1 | 1 |
| Every removal written, another run, beside builds | 13 | | |
| Needless removals omitted, another run, beside builds | 11 | 3 at 12 s | |
| Release, after only 3 million deletes | 23 | | |

So the head takes one page only after a delay. Before the next checkpoint, the removals of the last 5 s are in memory, and a page ends after 100,000 of them.
After it, the removals of rows that earlier checkpoints stored wait for the next search for garbage. A node could remember the empty start of a range and check only
newer writes against it, which would cover both. That was not built.

## Finding garbage

The options were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Merge everything when the newer runs reach a share of the oldest | Blind to removals, which take 10 bytes and hide 1 MB |
| Count removals, and assume the mean row size | Misses the deletion of a few large rows among many small ones, and misses overwrites |
| Probe the filters for every written key | Exact, but costs each row 3 cache misses for each run |
| One reservoir of keys for the database, marked as checkpoints overwrite them | After a mass deletion too few samples remain to see the next one |
| **8 to 15 samples of each table, by bytes, probed in the newer runs' filters** | No I/O and no cost for each row. It also tells where the garbage is |

A removal counts as 512 bytes, which stands for its cost to scans. The span with the largest excess over 20% garbage is merged through all runs into the
oldest. A newer table that crosses an end of the span is split, since leaving it whole would put an older entry above a newer one. Closing the span over
overlapping tables, as leveled trees do, fails here: each checkpoint's first table reaches from the writer records to the first user rows, so the span becomes everything.
For the same reason, whether a table can be moved is decided during the merge, from the other runs' next keys, and not from key ranges.

An age limit covers what the samples miss, and gives the bound for erasure. It grows with the database, so that it costs at most 2 MiB/s up to 170 GiB.

Compaction does not drop expired rows. The sequencer needs an expired row to remove its index entries and its key in the expiry queue. Without the row, a later
write would leave that key behind, and it would delete the new row. Expiry reaches compaction as logged removals.

## When writes stop

A compaction is published by a checkpoint, and its inputs are deleted when log time has passed the retention. Both need entries.

| Option | Result |
|---|---|
| Checkpoints at an unchanged position | Nodes order checkpoints by position, and retention would need a second clock |
| **Each checkpoint says when the next is due, and the leader then commits an empty entry** | The protocol is unchanged, and the due time survives any restart |

The sweep of writer records stored its next due time in a table each hour, which would have kept an idle database with a long retention awake for ever. It now
records an idle pass only if that changed something. The sweep stays in the checkpoint: a compaction may never reach a given writer record.

## Changes of duty

A compaction is identified by its input tables, and applies to any manifest that still has them, so a failed publication loses nothing. One of over 8 GiB
proceeds in steps by key range. The newer runs are marked as draining in the manifest, and any node continues them.

## Failures

- A failed compaction no longer held back `settled_below`, so it was discarded as obsolete before its error was read. It was retried, but silently.
- The first version of the test for that deleted a table that the merge never read, because the table lay outside the newer runs' span.
- Idle checkpoints first followed each other without a pause. With the simulation's retention of 0, they deleted tables faster than a cold index scan read them,
  which failed `Progress`. They are now at least 5 s apart, and one that only collects waits at least a minute.
- The three planted bugs show in 8, 10 and over 15 of the first 25 seeds. Collecting a running compaction's output is reported by the publication's own check of generations.
