# Figures of release 0.3.0

These tables were not measured again for a later release. Times are in milliseconds. The methods are those of
[`benchmarks/interfaces/run`](../docs/reference/benchmarks.md#other-benchmarks) and, from "Other layouts" on, of [several machines](../docs/reference/multi-machine.md).

## Features

One caller sends one request at a time to a follower, on the storage profile `none`, so the table shows overhead that a
real bucket's latency would hide. Values are nested JSON of about 300 bytes, and reads are strong unless they say local.
The interfaces take turns, in three rounds. A cell is the range of the median over the seeds 101 to 103, or two of them for JSON pages and index builds.
An empty cell is a feature that the interface lacks, or that was not timed in it.

| Case | Rust | Rust, parsed | Python | Node.js | HTTP | CLI |
|---|--:|--:|--:|--:|--:|--:|
| Get, local, 300 B | 0.11-0.14 | 0.12-0.16 | 0.14-0.15 | 0.17-0.21 | 0.30-0.46 | 7.8-9.9 |
| Get, 300 B | 3.1-3.3 | 3.1-3.2 | 3.1-3.4 | 3.1-3.4 | 3.2-3.5 | 12-13 |
| Get, 500 kB | 3.4-3.5 | 10-12 | 12-16 | 9.9-11 | 4.4-5.2 | 14-18 |
| Multi-get, 10 keys | 3.1 | 3.1-3.2 | 3.1-3.2 | 3.1 | 3.0-3.6 | |
| Multi-get, 5,000 keys | 21-26 | 45-50 | 54-71 | 64-67 | 29-36 | |
| Scan, 20 rows | 3.1-3.2 | 3.1-3.5 | 3.1-3.3 | 3.1-3.4 | 2.9-4.7 | 12-14 |
| Scan, 50,000 rows | 36-42 | 288-599 | 409-560 | 305-354 | 66-71 | 81-122 |
| Cursor, 2 x 20 rows | 3.1-3.2 | 3.1-3.4 | 3.2-3.9 | 3.3-3.9 | 3.5-4.4 | 21-25 |
| Cursor, 5 x 10,000 rows | 30-33 | 235-738 | 421-522 | 354-380 | 68-75 | 149-166 |
| JSON pages, 2 x 20 rows | 3.1-3.3 | | 3.1-3.3 | 3.1-3.8 | 4.1-5.1 | 23-26 |
| JSON pages, 5 x 10,000 rows | 36-45 | | 53-60 | 61-67 | 67-78 | 148-194 |
| Scan, 5,000 rows | 5.3-7.8 | 28-32 | 41-49 | 32-37 | 10-12 | 23-34 |
| Scan with gzip, 20 rows | | | | | 3.5-5.6 | |
| Scan with gzip, 5,000 rows | | | | | 21-23 | |
| Unchanged poll, 20 rows | | | | | 3.0-4.9 | |
| Unchanged poll, 5,000 rows | | | | | 6.1-9.2 | |
| Index query, 20 rows | 3.2-4.0 | 3.1-5.1 | 3.2-5.3 | 3.1-5.2 | 3.3-5.5 | 12-19 |
| Index query, 50,000 rows | 112-115 | 369-408 | 395-447 | 183-398 | 139-155 | 137-178 |
| Insert, 300 B | 1.8-4.2 | | 1.6-4.6 | 1.7-4.9 | 2.3-4.6 | 10-16 |
| Insert, 500 kB | 17-25 | | 12-15 | 18-22 | 12-15 | 18-25 |
| Insert, 5,000 at once | 69-91 | | 167-191 | 143-162 | | |
| Transaction, 4 rows | 2.1-4.0 | | 2.4-4.3 | 2.2-4.5 | 2.1-5.2 | 10-15 |
| Transaction, 1,000 rows | 13-19 | | 12-17 | 18-28 | 12-18 | 19-28 |
| Counter, 1 row | 2.0-2.6 | | 2.2-2.6 | 2.7-3.0 | 3.3-3.4 | 13-14 |
| Counter, 1,000 rows | 12-17 | | 13-19 | 18-23 | 15-21 | 23-30 |
| Allocation, 4 keys | 2.3-2.8 | 2.2-3.4 | 2.7-3.4 | 2.5-4.0 | 3.0-3.9 | 14-15 |
| Allocation, 1,000 keys | 14-18 | 14-16 | 14-17 | 15-18 | 16-20 | 25-30 |
| Key lookup, 1 result | 3.0-3.4 | 3.1 | 3.1-3.2 | 3.1-3.2 | 3.0-3.4 | 12-14 |
| Key lookup, 1,000 results | 2.9-3.4 | 2.7-3.6 | 3.1-3.5 | 2.9-4.0 | 2.8-4.0 | 13-15 |
| Keyed closure, 2 counters | 3.9-5.5 | 3.8-5.1 | 4.1-5.7 | 4.7-5.7 | | |
| Keyed closure, 1,000 counters | 17-22 | 17-21 | 18-23 | 24-31 | | |
| Patch, 300 B row | 2.0-4.7 | | 2.1-3.9 | 2.2-4.3 | 2.8-4.4 | 12-15 |
| Patch, 500 kB row | 5.8-9.6 | | 5.6-9.9 | 6.0-10 | 7.4-9.9 | 18-22 |
| Closure, 2 rows | 3.7-9.5 | | 3.2-9.1 | 4.1-11 | 3.9-11 | |
| Closure, 1,000 rows | 20-29 | | 30-39 | 40-53 | 21-32 | |
| Watch, 1 row | 0.22-0.82 | 0.21-0.78 | 0.28-0.72 | 0.29-1.3 | 2.8-7.9 | 10-14 |
| Watch, 100 x 100 rows | 9.8-14 | 38-60 | 71-114 | 48-82 | 25-98 | 37-49 |
| Watch previous, 1 row | 0.21-0.81 | 0.26-0.89 | 0.27-0.69 | 0.33-1.2 | 2.9-6.3 | 8.4-15 |
| Watch previous, 100 x 100 rows | 49-57 | 91-101 | 192-229 | 184-237 | 56-84 | 85-117 |
| Resolve | 1.9-3.4 | | 1.7-3.6 | 1.7-4.7 | 2.0-3.9 | 12-14 |
| Index build, 100 rows | 3.9-6.1 | | 4.5-6.3 | 4.8-5.8 | 4.9-5.8 | 17-20 |
| Index build, 30,000 rows | 195-232 | | 209-235 | 219-226 | 209-239 | 222-237 |

- Rust returns JSON text, and "Rust, parsed" also converts each row to a `serde_json::Value`. Python and Node.js convert every value,
  except in JSON pages. HTTP and the CLI are timed from request bytes to response bytes, and the CLI includes starting a process.
- Consecutive strong reads are paced by the interval between their checks with the leader.
- A watch reads transactions that are already committed. Over HTTP it includes opening the stream, with a strong read.
  "Watch previous" follows two tables, and also returns the row that each change replaced.
- gzip includes decompression, and on loopback it saves no transfer time. An unchanged poll is a page that gets status 304.
- Python's inserts at once use asyncio, and its other calls block. The HTTP closure is the
  [read and checked commit](../docs/reference/http.md#scans) that a caller writes itself. The CLI's insert is `put --if-absent`.

## Files and backups

Only the CLI has these. Rows are flat records of about 300 bytes in random order, on the profile `none`. A cell is the
median and the range of three runs (six for backup and restore), each on a new cluster. An export follows its import at once.

| Command | 100 rows | 500,000 rows |
|---|--:|--:|
| Import, JSON Lines | 25 (22-25) | 2,220 (1,941-3,749) |
| Export, JSON Lines | 14 (11-15) | 1,743 (1,647-1,928) |
| Backup | 87 (60-95) | 557 (384-650) |
| Restore | 66 (50-74) | 636 (604-671) |
| Import, CSV | 28 (23-30) | 4,049 (3,516-4,054) |
| Export, CSV | 15 (13-15) | 2,506 (1,533-2,690) |

These times vary with the machine's cost of touching new memory. In five further runs, JSON Lines took 2.4-3.3 s to import
and 1.6-2.1 s to export. CSV took 4.5-5.8 s and 1.8-3.0 s.

## Range deletion and restoring a table

CLI commands on rows of about 300 bytes, on the profile `brief`, whose PUTs take 30 to 80. A cell is the median and the range of three runs, each on a new cluster.
The table is dropped just before its restore.

| Command | 20,000 rows | With an index | 1,000,000 rows | With an index |
|---|--:|--:|--:|--:|
| Import | 415 (400-459) | 458 (452-473) | 4,678 (4,634-10,165) | 7,733 (6,916-8,548) |
| Restore the table | 534 (515-605) | 839 (799-1,024) | 3,771 (3,770-5,004) | 8,546 (8,396-10,441) |
| Delete one key | 92 (46-97) | 73 (42-101) | 88 (75-99) | 97 (48-105) |
| Delete a range of 100 rows | 76 (75-79) | 86 (79-86) | 111 (104-133) | 90 (66-128) |
| Delete a range of 10,000 rows | 164 (139-188) | 185 (157-203) | 189 (189-222) | 161 (160-167) |
| Delete the rest in batches of 10,000 | 154 (114-171) | 181 (134-208) | 12,444 (12,421-13,200) | 17,422 (16,106-17,586) |

## HTTP under load

`wrk` in a closed loop for 5 s, through a follower, on the profile `brief`. The table has 300,000 rows of 300 bytes and
keys are drawn by Zipf's law. This is one run, in which no request failed.

| Request | Connections | Per second | p50 | p99 |
|---|--:|--:|--:|--:|
| Local GET | 256 | 61,500 | 3.1 | 35 |
| Strong GET | 1 | 37 | 26 | 60 |
| Strong GET | 2,000 | 52,300 | 34 | 104 |
| Scan of 1,000 rows | 64 | 2,020 | 29 | 61 |
| PUT of 300 B | 1 | 17 | 62 | 83 |
| PUT of 300 B | 4,000 | 53,300 | 69 | 102 |
| PUT of 100 kB | 64 | 680 | 80 | 223 |

The last row is the median of three runs on an empty cluster. They gave 615 to 771 a second.
For a second after any other kind of write, here the creation of the table, [large writes are paced](../docs/design/scheduling.md).

## Other layouts

These figures are from other series, on other machines and with development builds of 0.3.0.

| Layout | Writes/s | Hold p50 / p99 of each run |
|---|---|---|
| Three sites with a node and two 4-core worker machines each, no added delay, and zonal buckets | 15,000 | 19 / 39, 28 / 50, 25 / 56 |
| The same with one bucket | 15,000 | 48 / 67 |
| A node on each of the 60 two-core worker machines | 15,000 | 74 / 133 |

With three sites, when the leader was killed and a zonal bucket stopped answering, the slowest holds of three faults took 273, 605 and 1,671.

Sixty nodes [relay the log](../docs/design/leadership.md#large-clusters). When each worker knew only the node on its own machine, and so waited for its restart, the slowest hold of three kills took 1,967.
Three nodes on machines of their own are faster. With one core a machine, the leader's is always busy and the excess is refused.

## Higher load

These figures are from other series too. Runs of 8 s. What exceeds the capacity [waits in the clients](../docs/operations/overload.md).

| Offered/s | Worker machines | Thousands acknowledged/s | Hold p99 |
|---|---|---|---|
| 400,000, for 6 s | 60 | 348 | 3,414 |
| 200,000, for 6 s | 10 with 4 cores | 200 | 139 |
| 300,000 | 10 with 4 cores | 300 | 318 |
| 400,000 | 10 with 4 cores | 396, 394, 296 | 553, 763, 6,216 |
| 700,000, for 4 s | 10 with 4 cores | 342 | 9,449 |

In the third run at 400,000/s, and at 700,000/s, one follower fell behind and its clients left it.

## Clients

The figures are from 0.3.0, with Python 3.11 and Node.js 20. Everything shares one 8-core virtual machine (AMD EPYC), whose speed varies between runs.

### Clients at peak load

These are runs of `benchmarks/interfaces/run clients -- --workers 100 --rate 3750 --duration 6`: a quarter of the peak load on `brief`, through
each client in turn. No run had a violation or a failed write.

| Hold p50 / p99 (p99 of the delay of a request's start) | Rust | Python (asyncio) | Node.js |
|---|--:|--:|--:|
| Seed 1 | 47.3 / 64.7 (1.3) | 51.3 / 76.2 (8.3) | 51.4 / 74.6 (7.2) |
| Seed 2 | 46.4 / 64.9 (1.1) | 49.4 / 73.4 (5.7) | 50.2 / 71.0 (6.4) |
| Seed 3 | 47.8 / 66.6 (1.8) | 52.2 / 76.4 (10.1) | 53.1 / 76.5 (8.7) |

Hold p99 is 9 to 12 above Rust's through Python, and 6 to 10 through Node.js. Here 100 interpreters share 8 cores with the nodes and the
emulator, so they start their requests late, and that counts as latency. To give workers their own machines, run
`slotdb bench worker --worker-command ...`, as [benchmarks](../docs/reference/benchmarks.md#an-existing-cluster) describes.

### Large reads

A scan of 50,000 rows takes about 10 times as long in Python and Node.js as in Rust, because they create every row's objects.
That alone, with no database, takes over twice Rust's whole scan:

| 50,000 rows, 16 MB | Median of 7 |
|---|--:|
| Node.js, `JSON.parse` | 155 |
| Python, `json.loads` | 648 |
| Python, `json.loads` without the cycle collector | 288 |
| Python, `marshal.loads` without the cycle collector, which parses no text | 121 |

Once Rust parses the rows too, both clients are within twice its time for that scan.

## Predictions of `slotdb doctor`

`benchmarks/check_doctor.py --duration 30` compares the predictions with the benchmark on the [emulator's profiles](../docs/reference/emulator.md#storage-profiles). These are one run each, with 12 workers on 8 cores:

| Profile | Hold p50 / p99 in ms at 500 writes/s: predicted | Measured | At 15,000: predicted | Measured | Dollars of requests for a million writes at 15,000: predicted | Measured |
|---|---|---|---|---|---|---|
| `brief` | 66 / 95 | 65 / 95 | 40 / 52 | 41 / 54 | 0.34 | 0.33 |
| `tail` | 66 / 97 | 65 / 96 | 41 / 53 | 41 / 54 | 0.34 | 0.33 |
| `s3` | 41 / 76 | 39 / 76 | 27 / 35 | 27 / 36 | 0.34 | 0.33 |
| `degraded` | 44 / 216 | 41 / 140 | 29 / 207 | 27 / 165 | 0.27 | 0.29 |
| `express` | 19 / 31 | 20 / 31 | 9 / 12 | 10 / 14 | 0.34 | 0.33 |
| `correlated` | 67 / 96 | 65 / 97 | 62 / 89 | 62 / 87 | 0.07 | 0.07 |
| `slow` | 215 / 345 | 217 / 350 | 165 / 277 | 164 / 240 | 0.07 | 0.08 |
| `gcs` | 66 / 96 | 64 / 95 | 43 / 59 | 42 / 65 | 0.17 | 0.31 |
| `zonal` | 12 / 15 | 12 / 15 | 11 / 13 | 11 / 16 | 0.34 | 0.32 |
| `zonal-tail` | 12 / 21 | 12 / 20 | 10 / 14 | 10 / 14 | 0.34 | 0.33 |
| `none` | 12 / 22 | 12 / 22 | 2 / 3 | 2 / 5 | 0.34 | 0.33 |

On `degraded`, p99 depends on how many slow episodes a run meets. On `gcs` the prediction assumes the interval that the doctor prints, and the benchmark ran with the default of an `s3://` URL.

## Zonal buckets

| 500 writes/s | Hold p50 / p99 | Dollars per million writes |
|---|---|---|
| Zonal | 13 / 17 ms | 1.89 |
| Regional | 65 / 97 ms | 0.58 |

| 2,000 strong reads/s, p50 / p99 | Beside 15,000 writes/s | Beside 10 writes/s |
|---|---|---|
| Zonal | 13 / 20 ms | 27 / 35 ms |
| Regional | 28 / 53 ms | 22 / 51 ms |

Without writes a strong read waits for the slowest of three GETs, and the emulator's zonal GET is no faster than its regional one. Each figure is one run on 8 cores of
`slotdb bench onsale --workers 12 --duration 8 --storage-profile zonal` (or `brief`), with `--rate`, `--read-rate` and `--read-consistency strong`.

```text
slotdb bench onsale --storage-profile zonal --fault random --workers 12 --duration 380 --seed 3
slotdb-audit run SLOTDB_BINARY --storage-profile zonal --duration-s 90 --backups 2 --embedded --seed 3
```

The on-sale ran at 15,000 writes/s on one machine with 8 cores, and started a fault about every 1.5 s.

| On-sale faults | Violations | Refused writes, of 5.7 million | Slowest hold | Audit faults | Violations |
|---|---|---|---|---|---|
| 243 | 0 | 2,172 | 2.9 s | 63 | 0 |
