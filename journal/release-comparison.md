# Comparison with the previous release

## Method

The previous release (`fe09d3d`) ran its nodes through `--node-binary`, under the workers, emulator and checker of the new build, with route `log`. The new build is `616ee17e`,
and `666a7e5c` for 1,000,000 writes/s. Later commits fix faults in liveness, backups and strong scans, and were not timed. `docs/reference/performance.md` has the commands.

On 32 cores the builds alternated three times, the release first, with seeds 8201-8203 (8101-8103 for 1,000,000/s). A row marked † is one pair on each of three 8-core machines with 12 workers,
with seeds 8200-8202. Cells list the runs in order, and latencies are in ms. No run had a violation.

## Hold p50 / p99 at peak load

| Case | Seconds | Release | New build |
|---|---|---|---|
| `brief` | 10 | 48.7 / 70.2, 49.2 / 69.5, 48.6 / 68.9 | 40.7 / 53.3, 40.6 / 52.0, 40.9 / 53.8 |
| `brief:interval-4.15` | 8 | | 48.6 / 70.2, 48.4 / 70.5, 48.6 / 70.8 |
| `s3` | 8 | 36.1 / 53.4, 34.8 / 53.6, 35.1 / 50.9 | 26.2 / 34.2, 26.2 / 34.0, 26.5 / 34.6 |
| `tail` | 8 | | 41.7 / 53.3, 41.2 / 52.9, 41.8 / 55.1 |
| `zonal` | 10 | | 11.0 / 13.1, 10.9 / 13.0, 11.0 / 13.2 |
| `correlated` † | 30 | 49.9 / 82.4, 61.7 / 85.2, 64.7 / 88.1 | 63.0 / 84.9, 50.1 / 83.9, 61.1 / 85.6 |
| `degraded` † | 30 | 35.1 / 252, 35.1 / 211, 38.5 / 305 | 26.8 / 159, 26.9 / 180, 31.5 / 166 |
| `slow` † | 30 | 237 / 528, 248 / 537, 235 / 537 | 153 / 235, 159 / 243, 167 / 249 |

The gain on `brief` costs four times the requests: 997 PUT and LIST requests a second against 245. At the same request rate the builds are equal, and so they are on `correlated`.

## Slowest hold of a failover: count, median / worst

| Fault | Release | New build |
|---|---|---|
| `kill-leader` | 9, 248 / 337 | 51, 148 / 188 |
| `pause-leader` | 9, 443 / 623 | 51, 162 / 177 |
| `stop-leader` | 9, 223 / 264 | 34, 108 / 125 |
| `cut-off-leader` † | 12, 514 / 693 | 30, 162 / 190 |

The new build's third run of `stop-leader` did not fit the time for the series. Each run of `zonal-bucket-loss` asked for four faults and reported no hold for the fourth, so nine count.

## Throughput

| Case | | Release | New build |
|---|---|---|---|
| `blocking`, 6 s | Writes/s | 7,075, 7,173, 7,255 | 9,012, 8,778, 9,125 |
| `rate-300000`, 10 s | Hold p99 | 185, 105, 98 | 110, 111, 106 |
| `capacity-600000`, 10 s | Hold p99 | 727, 121, 124 | 178, 126, 125 |
| | Refused | 541,351, 0, 0 | 0, 0, 0 |
| | Node µs a write | 15.5, 14.5, 14.3 | 14.6, 14.7, 15.3 |
| `capacity-1000000` | Seconds | 10 | 60 |
| | Writes/s | 400,295, 758,334, 741,828 | 810,069, 982,600, 999,382 |
| | Hold p99 | 1,294, 1,181, 1,219 | 1,580, 1,121, 749 |
| | Refused | 6,081,821, 2,383,070, 2,049,918 | 10,799,951, 457,854, 53,569 |
| | Node µs a write | 19.0, 12.9, 13.0 | 15.6, 15.2, 14.9 |

Up to 600,000/s the new build is no faster than the release's two better runs, and uses no less CPU. It saturates later. The first runs on each machine were the worst for both builds, for an unknown reason.
The virtual CPUs waited at most 4 s for the host in the runs at 1,000,000/s, so the host does not explain their latency.

Ten minutes at 600,000/s were not run. By calculation, the 360 million writes need 36 GB of disk and over 7 minutes for the checker, and the emulator would hold
their tables, besides about 20 GB of log, in a machine of 125 GiB.
