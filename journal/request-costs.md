# The cost of one evaluation, load or read

Work was bounded by count, so valid requests on large rows stalled the leader or took a node past 4 GiB. All timings are from a
machine with a load average near 110 on 32 cores. Microbenchmarks are the best of 5 to 40 runs; each cluster figure is one run.

## Evaluation

Every field access parsed the row with `serde_json`, and every update copied it. Now a `Document` scans the row once, matching only
quotes and brackets, and keeps spans. The first update of a row also applies the row's later ones.

| One evaluation | Before | After | With a filled memo |
|---|---|---|---|
| 250 updates, 99 kB row of 250 members | 9.2 ms | 54 us | 0.5 us |
| 250 updates, 104 kB row of 7,000 members | 177 ms | 0.77 ms | 0.6 us |
| Increment, 1 MB row that is one string | 0.64 ms | 49 us | 0.5 us |
| Increment, 0.95 MB row of 60,000 members | 13 ms | 3.2 ms | 0.6 us |
| 10,000 field checks on that row | invalid | 17 ms | 2.5 ms |
| 1,000 increments of 7 kB rows under 16 indexes, 8 of them unique | invalid | 25 to 37 ms | 7 to 10 ms |
| Hold of 1, 2, 8 seats with expiry, rows known absent | not measured | 0.2, 0.36, 1.1 us | |

"Before" times the old field functions alone. The indexed case misses the goal of a few milliseconds; it was not profiled.

- The first version searched an object linearly 16 times before hashing its names, and copied each member in four pieces: 1.7 ms and
  4.6 ms for the two rows with many members. Hashing after 3 searches, comparing first bytes and copying runs gave the figures above (measured together).
- Parsing one level at a time would scan a deep row once for each level, and the limit would have to count path depth. That refuses
  some transactions that the release accepted, so nested objects of 256 bytes or more are recorded in the first scan.
- Checking the value's size only after the last update would let 8 MiB of deep paths build millions of objects. The size is maintained exactly instead.

## Loads

A load reads every header, then only the values that the operation needs, in order, up to a byte limit. The limit that gives a verdict
is counted by the evaluator, so it does not depend on the cache. Options for surviving a checkpoint, compared on paper only:

| Option | Why not |
|---|---|
| Consult the retained layers | They cover about one checkpoint at peak rate, and 10,000 cold keys take several |
| Keep layers alive for a load | 330 MB for each second of the load |
| A forward chain of written key hashes | One forgotten result retains the chain for ever |
| Ask the new tables' filters | A merge that drops a removal hides the change |
| Chosen: mark live loads' keys when a layer is released | One probe for each loaded key and released layer, on the node's thread |

A wrong guess: no record exceeds 1 MiB. A writer's record can have 64 MiB, and its load never finished until the first key was exempted.

## Reads

Reserving each read's largest possible size would admit 16 cold gets of 20 keys at a time. Waiting in the middle of a read holds what it has
read, and can deadlock. So a read takes bytes as it needs them without waiting; if they are not free it stops, waits holding nothing, and starts again.
A waiting read also held a snapshot, and with it released memory layers; it now takes a new one after 500 ms.

A watch from history replayed 50,000 positions into a state for each step. It now keeps a window of batches and the catalog. Over 120,000 changes:
20,097 GETs and 6.3 s in the release, 4,959 GETs and 0.26 s now (about 4,700 slots; the first, one-change watch took 0.7 and 1.4 s).

Not solved: a scan still reads the values of expired and overwritten rows. A page ends after 32 MiB of them.

## HTTP

Limits for each caller in front of one client would leave the node seeing one writer and one connection, so each caller has its own client.
With 300 connections incrementing one 1 MB row, unrelated holds had:

| Holds sent by | p50, p99 (idle: 71, about 100 ms) | Refused |
|---|---|---|
| Another caller | 82, 120 ms | 0 of 1,187 |
| The flooding caller's own address | 95, 173 ms | 3,218 of 3,786 |

The second row is what every user behind a proxy gets if the proxy sets no `X-Forwarded-For`.
