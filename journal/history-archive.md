# Seven days of history

## Problem

History was the slots and every checkpoint of the last 60 s, so a dropped table was gone for good after 100 s. Raising the retention was no answer: at peak load the bucket took
45 MB/s of PUTs for 2.2 MB/s of compressed log, and each checkpoint kept the tables that compaction had replaced. Readers were costly too. A replay held every table's writes, so 16 paged
scans beside a bulk load evicted each other's replays: 10 to 12 failed, after 63 GiB of GETs.

The options below were compared by reasoning unless they have numbers.

## What is archived

| Option | Result |
|---|---|
| Read the slots back | A GET of every repeat, 1,000 a second. It is used only for the history of formats 1 and 2 |
| Keep each batch's compressed payload until its checkpoint | No CPU, but up to as much memory again as the layers, and a payload read from the bucket pins its whole slot |
| **Compress the layers' batches again, in blocks** | The layers already hold the entries. At peak load, 1.5 million writes took 224.1 MB with the index, against 225.1 MB of batch payloads |

The guess was that blocks would compress much better than batches of 20 entries. They only pay for the headers: the on-sale's ids are random.

## How it is found

| Option | Result |
|---|---|
| List the objects by position | A quiet table's watch would open each of 120,000 objects a week, and a directory bucket lists in no order |
| A flat list in each checkpoint | 3 MB at peak load, which every node reads every 5 s |
| Small logs inside the checkpoint | It saves a PUT, but a retained checkpoint would then hold values from before it |
| **A tree whose roots are in the checkpoint** | One floor publishes both. Each span lists its keyspaces, so a reader skips by table at every level |

No data object continues past a retained checkpoint, and checkpoints are only ever removed. So "the position in its name is before the oldest retained one" identifies garbage, the uploads of stale writers
included, and stays true. Objects that a merge replaces are listed in the checkpoint; if that list is lost, they still expire.

## Which checkpoints stay

| Option | Result |
|---|---|
| One for each 256 MB of log | At peak load that keeps nearly every version of every table, several times the log |
| One when the log since the last outweighs the tables that it would keep | An insert-only load never keeps one |
| **Gaps of at most 64 MiB or half the log since then, and at most an eighth of the retention** | The count grows with the logarithm of the log. The eighth bounds erasure |

The price is that a read days back in a busy table replays up to 21 hours of that table's log, which at peak load no request's timeout covers. `restore` is the tool for that.

A checkpoint now lists the retained ones, which replaces the search over numbers. The collector keeps a table that any of them has. It remembers the last set, deletes by name
what has left it, and lists only the new generations.

## Readers

A scan could have kept the snapshot of its first page, but that pins up to 256 MB of layers for each scanner. A replay instead copies only the entries that write the query's keys, once.

| Case | Before | After |
|---|---|---|
| 16 paged scans beside a bulk load | 10 to 12 fail; 63 GiB of GETs | None fails; 2.4 GiB, against 1.2 GiB with one scanner, which includes compaction |
| A watch of 120,000 changes on a new node | Each slot several times | 334 GETs in all, the node's own included |

The simulation found one fault: a read was refused when collection gave up the start of its replay, although a later checkpoint retained its position.

## Backups

With slots deleted after 5 s, a backup that copies slots would lose its race at peak load. It writes an archive instead, which also removed its handling of zonal epochs.
An increment appends to that archive. It adds a checkpoint only when the log since the last is as large as the new tables, because compaction rewrites tables that hold no new row.

Thinning first let a slow command fail under any retention: all 10 attempts started from the newest checkpoint, which lasts a minute.
Those attempts remain, since they need the least log and suit a short retention. Up to 10 more follow, each at half the previous index
among the retained checkpoints, which ends at the oldest. Going there at once would copy or replay the whole retention.

## What it costs

One machine with 8 cores, alternating runs.

| Measure | Before | After |
|---|---|---|
| Hold p99 at peak load, 12 workers, 15 s | 66.5, 64.3, 61.2 | 65.6, 68.2, 63.9 |
| The same on a busier machine, with both builds deleting slots during the run | 74.7, 71.6, 82.5, 79.0 | 75.0, 73.6, 78.0, 81.0 |
| PUT and LIST/s at 500 writes/s | 54.6 | 55.1 |
| PUT / LIST / GET of three idle nodes in 245 s | 87 / 359 / 1,246 | 86 / 359 / 1,247 |

Tables were 1.02 times the live data once a mass deletion had left a retention of 60 s, and 1.36 times for the minute after the next compaction by age.

`history_benchmark 8 1` writes eight days of log time, with one write a second to 20,000 rows and a checkpoint every 5 s. Each GET of its reads takes 25 ms.
A week at peak load would be 1.3 TB of archive, by calculation, and was not run.

| Measure | Result |
|---|---|
| Archive | 37.0 MB in 114 objects, for 44.3 MB of compressed batches |
| Older checkpoints | 21, with 14.0 MB of tables beside 1.1 MB of live ones. The newest checkpoint has 6 kB |
| Opening the newest checkpoint | 84 ms |
| A get from 1 to 167 hours ago, with cold caches | 169 to 296 ms |
| A watch of the whole history: the busy table / a table with one write an hour | 615,600 changes in 2.0 s / 171 in 0.6 s |
