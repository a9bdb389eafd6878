# Range deletion

## Problem

Deleting an event's rows took a scan and one delete for each key. That is atomic only up to 1,000 rows, and needs a range check, which any writer in the range fails.

## Options

| Option | Why not |
|---|---|
| A range tombstone in the log, as a drop has | Its cost is constant, but every reader would need a case for it: index entries, expiry entries, unique owners, pools, range checks, watches with previous rows, a direct table's tombstones and the archive's index. Not built |
| The sequencer's own `scan`, which the first step of an index build uses | It loads values, and merges on the sequencer's thread. A direct table can have any number of tombstones in a range. Not built |
| List the keys on another thread, and log ordinary removals | Chosen. No reader changes, and the cost is that of the rows, so it needs a limit |

The listing has each key's expiry, which is all that a delete needs in a table without an index. So the sequencer reads again only the keys
that were written after the listing's snapshot. It finds them with the search of a range check, splitting the range at each hit.

- A listing is a page, and the next one continues it. Listing again from the start would never end while an uncommitted entry deletes the listed rows.
- The updates of one row are applied together at the first of them. A range deletion between two must cut that chain, and with a limit it is not known beforehand whether it reaches the row.
- The limit of 10,000 rows is that of a transaction's checks, the other work of this size on the sequencer. No other value was timed.

## Figures

[The figures of 0.3.0](figures-of-0.3.md) have the times. 10,000 rows take 160 to 190 ms through the CLI, where one key takes 73 to 97, in a table of 20,000 rows or of a million.

Beside 15,000 writes/s on the same 8 cores, hold p99 was 58 and 63 ms alone, and 89 and 117 ms while batches of 10,000 were deleted. The run with 117 changed its leader once.
That build still initialized a large hash index at once, which is the likely cause; after it did so in steps, four runs had 71 to 82 ms and no change of leader.
