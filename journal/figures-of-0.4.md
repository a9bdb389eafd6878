# Figures of release 0.4.0 and earlier

These were not measured again for 0.5.0. Times are in milliseconds, and the load is the default of `slotdb bench onsale` unless stated. [Performance](../docs/reference/performance.md) has the method and the current figures.
‡ marks a figure from 0.4.0 or earlier, on 32 cores unless stated. † marks one from 0.3.0 on three 8-core machines with 12 workers, one run on each; their load generator was often 3 to 12 ms late at p99, which counts as latency.

## Latency at peak load

| Profile | Hold p50 / p99 | Dollars per million writes | SlateDB † |
|---|---|---|---|
| `brief` † | 41-43 / 53-59 | 0.32-0.33 | 68-70 / 143-144 |
| `brief`, `--slot-interval-ms 4.15` ‡ | 48-49 / 70-71 | 0.08 | |
| `s3` ‡ | 26.2-26.5 / 34.0-34.6 | 0.34 | 52-56 / 210-248 |
| `tail` ‡ | 41-42 / 53-55 | 0.33-0.34 | |
| `correlated` † | 50-63 / 84-86 | 0.08-0.09 | 57-68 / 139-152 |
| `degraded` † | 27-32 / 159-180 | 0.27-0.30 | |
| `slow` † | 153-167 / 235-249 | 0.07-0.08 | |

On `correlated` the leader starts a quarter of the slots. On `degraded`, whose episodes slow and fail all requests at once, p99 depends on the episodes that a run meets.

| | Hold p50 / p99 | Dollars per million writes |
|---|---|---|
| Three zonal buckets † | 11.5-13.1 / 23-30 | 0.30-0.31 |
| SlateDB on one zonal bucket, which does not survive its zone † | 9.8-10.7 / 24-27 | |

At this latency a busy machine shows: on the 8-core machines, where the load generator was up to 6 ms late, slotdb was no faster than SlateDB.

| 400 workers, `--blocking --rate 100000` ‡ | Writes/s |
|---|---|
| `brief` | 8,800-9,100 |
| `zonal` | 32,600-33,300 |

## Leader failure

| Fault at peak load | Count | Slowest hold, median / worst |
|---|---|---|
| It shuts down ‡ | 34 | 108 / 125 |
| It is cut off † | 30 | 162 / 190 |
| It sends but cannot receive † | 30 | 170 / 198 |
| It loses the store † | 30 | 500 / 528 |
| It is killed on `slow` † ‡ | 3 | 1,267 / 1,557 |
| A zonal bucket is lost ‡ | 9 | 173 / 190 |
| The leader is lost with a zonal bucket ‡ | 12 | 142 / 179 |

On one 8-core machine, in one run each (‡), a healthy cluster kept its leader for 10 minutes on `degraded` (p99 167), and for 10 minutes with a busy loop on every core (p99 105).
In 30 minutes of peak load with 30 leader kills and `--cache-mib 256`, none of 27 million writes failed. Holds took 42 / 62, and the slowest 210. A second run gave 43 / 67 and 234, with three more leader changes than kills.

## Costly clients

`--neighbour KIND` runs [one costly client](../docs/reference/benchmarks.md#neighbours) beside peak load (†). No run had a leader change or a failed on-sale write.

| Kind | Hold p50 / p99 | Largest node (MiB) |
|---|---|---|
| None | 41-43 / 53-59 | |
| `increments` | 41-43 / 69-75 | 476 |
| `large-inserts` | 42-45 / 69-77 | 604 |
| `field-updates` | 47-50 / 71-74 | 459 |
| `field-checks` | 41-46 / 54-65 | 343 |
| `rejected-creates` | 43-48 / 58-74 | 510 |
| `flood` | 44-49 / 64-82 | 482 |
| `large-reads` | 42-46 / 59-73 | 1,180 |
| `expiry` | 40-41 / 53-56 | 857 |
| `exists-checks` | 42-50 / 60-73 | 1,342 |
| `bulk-replacement` | 43-47 / 70-78 | 1,177 |
| `backfill` | 40-45 / 54-65 | 871 |

The costly client waits instead: the p99 of `increments` was 10 s. Over 50 seeds of `random` on 8 cores, hold p99 was at most 83 in 35, at most 100 in 42, and 172 in the
worst ([journal](measured-cost.md)). Reads and HTTP handling are not charged to their client, and can saturate the cores.

## Other workloads

All are from 0.4.0 or earlier.

| Workload | Result |
|---|---|
| Holds of the best available adjacent seats | One request each, at 41 / 53-54 |
| 500 writes/s † | Hold p50 / p99 65-67 / 96-98, at 54-55 PUT and LIST requests/s |
| An idle cluster | See [its cost](../docs/operations/stores.md#cost) |
| 50,000 writes/s to one counter † | All answered, at 41-45 / 54-65 |
| Orders on route `direct` † | p99 111-114. Other workers see a row within 38-43 at p99. With one node killed in each run, the slowest row took 45-92 |
| 40,000 range reads/s of 200 rows beside peak load † | Read p99 6-53 with `local` and 66-117 with `strong`, at hold p99 54-119. The load generator was 2 to 36 ms late |
| The same on 32 cores ‡ | Read p99 1.3-1.6 with `local` and 52-53 with `strong` |
| 5,000 checked writes/s to rows of ten times the cache † | p99 91-107; about one GET and 16 KiB a write |
| The head of a queue after 10 million deletes † | One page: 298-341 for the first scan, and 19-39 for the last |
| Nine tenths of a million 1 kB rows are deleted † | Tables take 1.02 times the live data after 100 s. Two runs had 1.36 in their last sample, at 120 s |
| 200 million rows (`benchmarks/storage/scale.py`), one run ‡ | The largest node uses 1,243 MiB, and an empty node serves after 1.6-1.8 s |
