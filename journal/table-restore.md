# Restoring one table

## Problem

Undoing a drop took a restore of the whole database and a cut-over, which also discards every later write to the other tables.

## Options

| Option | Why not |
|---|---|
| Point a new catalog entry at the old table objects | No copy, but a keyspace is part of each key and lies under a range tombstone, and the rows after the checkpoint are only in the archive. Not built |
| The command reads the bucket, as `restore` does | It needs the bucket's credentials as well as a token. Not built |
| Export at a position, then import | It works, but needs a file, loses the schema, and shifts each expiry by the commit's delay and the client's clock error |
| A scan of the past through a node, written in keyed batches | Chosen |

An import keeps a state file, because its batches hold TTLs that differ between runs. With an absolute expiry (`CreateUntil`) every run sends the same
batches, so their idempotency keys are the whole state, and two concurrent runs are harmless. Creating a table is idempotent and takes no key, so one more key marks the table as the copy's.
A run that dies between those two entries leaves an empty table which the next run refuses. Adopting any empty table would have removed that case, but could fill a table of somebody else.

## Tables past the replay limit

A read of the past replays the log into memory, with every version, and was refused past 1 GiB. Splitting the range in the client does not help: it does not know the keys, a replay
keeps whole entries, and one hot row can fill it. A forward scan now falls back to the last write of each key, and drops its highest keys to stay within 512 MiB. Each part reads the table's log
again, so the work is quadratic in the changed size; spilling to disk would fix that.

A dropped table of 1.6 GB, all of it written after the last retained checkpoint, was restored in 24 s on the profile `none`, with an identical export. Its import had taken 17 s.

## Figures

[The figures of 0.3.0](figures-of-0.3.md) have the times. Beside 15,000 writes/s on the same 8 cores, hold p99 was 58 and 63 ms alone, 75 and 89 during a restore, and 75 and 82 during an import of the same 1.5 million rows.
