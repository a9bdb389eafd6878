# What format 5 costs

`a1f31588` has new log time, both new protocols and the store's new probes. Does it keep the targets K1 to K4 as release 0.4.0 (`fad6f5e`) does?

It keeps K1, K3, K4 and the bound of K2 for a killed leader. **Both commits miss the bound of K2 for a paused leader:** the median is 192 ms,
the release's is 197.5, and the bound is 180. That miss dates from [the correctness fixes](cost-of-the-fixes.md).

## Method

The two commits ran alternately, the release first, on an otherwise idle machine with 32 virtual cores, with seeds 1 to 3. Both were release builds, and both ran
under the workers, emulator and checker of `a1f31588`. Every run is listed, and none of the 54 had a violation or a failed write.

```text
slotdb bench onsale --json --seed SEED --node-binary COMMIT/target/release/slotdb FLAGS
```

| Case | `FLAGS` |
|---|---|
| `brief` | `--warmup 1 --duration 10` |
| `zonal` | `--warmup 1 --duration 10 --storage-profile zonal` |
| `kill-leader`, `pause-leader` | `--warmup 1 --duration 20 --fault-count 6 --fault CASE` |
| `national-0.1` | `--warmup 5 --duration 15 --preset national --scale 0.1` |
| `direct` | `--warmup 1 --duration 6 --route direct` |
| `kill-after-direct-ack` | `--warmup 1 --duration 12 --fault-count 3 --fault kill-after-direct-ack` |
| `rate-500` | `--warmup 2 --duration 15 --rate 500` |
| Idle | `--warmup 3 --duration 15 --rate 0 --workers 1` |

The last three cases ran at the same time, and the others alone. The commands ran directly, because `benchmarks/run_cases.py --node-binary` replaces the default route with `log`.

## Results

Times are in ms, and a pair is p50 / p99. A cell lists seeds 1, 2 and 3. The third run of `a1f31588` waited 23 s for the host's CPUs, summed over its cores; the other five waited 3 to 5 s.

| Target | Measure | `fad6f5e` | `a1f31588` | Bound |
|---|---|---|---|---|
| K1 | Holds on `brief` | 40.8 / 52.7, 41.0 / 52.7, 40.9 / 54.1 | 41.1 / 53.6, 41.1 / 53.7, 40.7 / 53.6 | 42 / 55 |
| | Slowest hold | 77, 70, 83 | 68, 73, 67 | |
| | Dollars for a million writes | 0.336, 0.336, 0.337 | 0.337, 0.334, 0.337 | 0.35 |
| | Node CPU for a write, in µs | 258, 251, 255 | 254, 257, 252 | |
| K1 | Holds on `zonal` | 10.9 / 13.0, 10.9 / 12.9, 10.9 / 13.1 | 10.9 / 13.0, 10.9 / 13.0, 11.0 / 13.4 | 11.5 / 14 |
| | Slowest hold | 32, 38, 40 | 37, 35, 41 | |
| | Slowest order | 19, 17, 25 | 41, 29, 36 | |
| | Dollars for a million writes | 0.335, 0.334, 0.335 | 0.335, 0.334, 0.334 | 0.35 |
| | Node CPU for a write, in µs | 327, 324, 333 | 338, 338, 349 | |
| K2 | Slowest hold with a killed leader: median and maximum of 18 | 143.5, 164 | 145.5, 161 | Median 150 |
| | Slowest order | 246, 244, 263 | 246, 245, 251 | |
| K2 | Slowest hold with a paused leader: median and maximum of 18 | **197.5**, 213 | **192**, 209 | Median 180 |
| | Slowest order | 263, 282, 292 | 294, 286, 294 | |
| K3 | Visibility of direct rows | 19.5 / 34.6, 20.2 / 35.7, 19.8 / 35.9 | 19.5 / 36.0, 19.9 / 35.8, 19.9 / 34.1 | p99 150 |
| | Direct orders | 84.4 / 115, 84.7 / 115, 84.1 / 114 | 84.5 / 114, 85.0 / 114, 84.7 / 115 | |
| | Hold p99 beside them | 52.4, 53.7, 53.4 | 55.1, 53.7, 53.4 | |
| K3 | Maximum visibility with `kill-after-direct-ack` | 50.5, 45.7, 44.3 | 42.1, 51.2, 45.7 | 1,000 |
| K4 | PUT and LIST requests/s at 500 writes/s | 56.8, 55.8, 55.6 | 56.8, 55.9, 55.5 | 60 |
| | Holds | 64.2 / 98.8, 65.3 / 96.0, 64.9 / 98.3 | 66.4 / 94.4, 65.8 / 95.5, 66.9 / 95.2 | |
| K4 | Idle PUT and LIST requests/s | 2.33, 2.27, 2.27 | 2.27, 2.27, 2.33 | No higher |
| | Idle GET requests/s | 6.20, 6.20, 6.27 | 6.07, 6.00, 6.00 | No higher |
| T1 | Holds at `national-0.1` | 38.8 / 50.7, 38.4 / 50.8, 38.1 / 50.3 | 38.5 / 51.1, 38.6 / 50.4, 39.0 / 51.6 | |
| | Order p99 | 51.1, 51.1, 50.6 | 51.2, 50.4, 51.6 | |
| | Seat map p99 | 2.03, 1.94, 1.83 | 1.85, 1.81, 2.12 | |
| | Watch p99 | 3.12, 2.99, 2.83 | 2.97, 2.79, 3.27 | |
| | Node CPU for a write, in µs | 641, 632, 633 | 618, 619, 671 | |

The slowest hold of each fault follows. Each of these runs had six changes of leader.

| Case | Seed | `fad6f5e` | `a1f31588` |
|---|---|---|---|
| `kill-leader` | 1 | 121, 128, 145, 154, 133, 161 | 148, 128, 131, 151, 132, 147 |
| | 2 | 126, 152, 164, 139, 144, 158 | 129, 130, 158, 144, 140, 151 |
| | 3 | 125, 134, 143, 145, 143, 150 | 117, 133, 161, 152, 160, 152 |
| `pause-leader` | 1 | 207, 191, 180, 200, 202, 195 | 203, 209, 193, 191, 187, 183 |
| | 2 | 188, 206, 197, 201, 187, 179 | 191, 194, 196, 187, 185, 196 |
| | 3 | 208, 198, 200, 213, 182, 173 | 188, 195, 197, 192, 188, 192 |

## Differences

Three figures of the table are worse in every run of `a1f31588` than in any run of the release. None has a bound, and the runs attribute none to a commit.
With three runs each, one figure in 20 separates in that direction by chance.

- Node CPU on `zonal` is 3.4% higher in the median. On `brief` it is unchanged.
- The slowest order on `zonal` takes 29 to 41 instead of 17 to 25. That is one sample a run; order p99 is 12.9 to 13.4 instead of 12.9 to 13.1.
- Hold p50 at 500 writes/s is 1.5 higher in the median, while its p99 is 3 lower.

## Not measured

- The release's own client. The new workers speak client protocol 3 to its nodes, so a cost that the new client library has in both protocols is in both columns.
- A cluster during its upgrade, before the cluster version is raised.
- Commits after `a1f31588`, among them further changes to log time and the clients' discovery of nodes (`4a52316b`).
- The long-run idle bill. The idle case covers 15 s soon after the start, and both commits exceed the published 1.8 PUT and LIST requests/s in it.
