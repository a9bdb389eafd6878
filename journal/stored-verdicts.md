# Stored verdicts

## Problem

A rejection held the whole row that its check saw. The log, the writer record and the idempotency record each kept that copy.
5,000 rejected creates of one 1 MiB row made a writer record of over 4 GiB, on which every checkpoint panicked, also after a restart.
The copies also outlived the row: resolving a key returned a deleted row for as long as the key was kept.

## The row

| Option | Result |
|---|---|
| Keep small rows in the verdict, and only the version of large ones | Not built: a deleted small row would still be returned |
| The leader sends rows to followers beside the batch | Not built: a node that reads the log from the bucket would have none |
| The client reads the row afterwards | Not built: a round trip more for every rejected hold, and a different row if it has changed |
| **The answering node reads the row from its own state** | Chosen |

One rule serves live and repeated verdicts: show the snapshot's live row if it was written before the verdict. A live answer uses the snapshot
at the entry, and a resend the head. A row of at most 2 KiB in a memory layer is added on the node's thread. Any other is a job that holds a
snapshot and no row until its connection has room. Sharing the row's buffer would not have been enough: each response is encoded into the
connection's output, which closes at 192 MiB.

A row that the rejected transaction had itself written was shown with a version that never existed. Keeping that would need the transaction
evaluated again on the answering node, which a resolver cannot do. The rejection now shows the committed row.

The cost: a node that has the row only in an uncached block of its checkpoint pays a GET before it answers.

## Writer records

| Option | Result |
|---|---|
| One stored key for each verdict | Not built: it bounds a value but not memory, and needs a deletion for each confirmed verdict |
| The leader logs the reduction of an ended writer | Not built: it needs an index by time, which format 1's records lack, and a new kind of entry |
| **A limit on retained failures, and a sweep by the checkpoint's writer** | Chosen |

Only the applied set must be the same everywhere, and discarding a verdict leaves it unchanged, so the reduction needs no entry. The same sweep
removes format 1's copies from idempotency records. A logged effect could not: a record's version is the position of its verdict.

A closing client sends an empty transaction, not a new operation. With one unconfirmed verdict it sends nothing, so a command that writes once
costs one entry as before.

Not bounded by a constant: the ranges of one writer. Its own intents give at most 524,288, but each resolve of an arbitrary sequence number may add one.

## Measurements

One run each, on a machine with a load average of 50 to 190. The release is an optimized build and the change a test build, so only sizes are comparable.

| Case | Release | Now |
|---|---|---|
| 5,000 rejected creates of a 1 MB row, one writer, none confirmed | 4,415 MiB peak, 6.3 GB of PUTs, checkpoint stuck at position 1,022 (sent 100 at a time) | 151 MiB peak, 2.2 MB of PUTs, all 5,000 with the row (sent at once) |
| Table bytes for each keyed rejection of a 10 kB row | Not measured | 84 |
| 300 callers rejected by a 1 MB row on three nodes | Not measured | 175 MiB peak; p99 of other holds 349 ms, against 137 ms idle |

## Opening the release's stuck database

The first case left a 1 GiB writer record in the checkpoint and 4 GB of log after it. Dropping the copies on decoding was expected to be enough. It was not:
the node peaked at 9,177 MiB and wrote no checkpoint in 95 s.

- The log reader held up to 512 unverified slots of 5 MB, with 128 more in flight. A pass now also ends at 256 MiB.
- A block larger than the chunk cache evicted its own chunks, which were then fetched again one at a time: 8,192 GETs in sequence. A long range now bypasses the cache.

With both, which were not measured apart, the node was ready after 26 s, had published a checkpoint after 47 s, and peaked at 4,063 MiB. That is about four times
the stored record, presumably from the copies made while its block is decoded. A larger record of format 1 needs correspondingly more, once.

## Aborts of unused ids

A resolver does not know the writer's watermark, so its sequence number has no limit, and each scattered one left a range for good. Letting such an abort
raise the watermark was rejected: one mistyped id would settle a live writer's stored inserts. A node now refuses to resolve an undecided id
while the record has more entries than the writer's own intents can give it.
