# Dropping tables: range tombstones and table ids

## Problem

An effect was one key, so deleting 200 million rows took 390,000 steps, and only failed index builds did it. An insert named its table
by a string, so an acknowledged direct insert could have entered a later table of the same name.

## Range tombstones

The plan was to honour tombstones in every get, probe and scan, and to trim them after compaction. Neither turned out to be needed.

- A keyspace's id is its creation position, and every request finds it through the catalog at its own position. No request can name a
  dropped keyspace. The two queues are read only by the leader, from the end of their tombstone. So only compaction filters.
- A drop's tombstone covers the whole gap between the two neighbouring keyspaces in use, and replaces the earlier ones there. The size
  of the catalog bounds their number. Trimming would have needed a log entry, since nodes install checkpoints at different positions.

Deleting a key range in a transaction is not built. It needs the check in every read, and a way to find the range's index entries.

## Direct inserts

| Option | Why it is not enough alone |
|---|---|
| The node puts the table's id in the inbox object, and the client in its later copies | A copy that was forwarded before the acknowledgement has no id. A stale node gives a new insert the old id, and the insert fails |
| Creating the table waits for a search of the inbox | An unreadable object escapes the search, and a reader still attaches its insert to reads of the new table |
| The client learns ids first | Its first insert could not take the direct path while there is no leader |

The first two are both built. Creation waits for a search that starts a second after its arrival, and only if the last table of that name was direct.

The simulation found what I had missed (seed 638 at the time). A node without a leader checks an insert's key by reading the end of
the log, and compared only row keys. It acknowledged an insert into a table whose drop had been reported. It now also compares the table's name,
which is its key in the catalog.
