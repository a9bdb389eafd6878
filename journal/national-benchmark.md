# The national on-sale as a benchmark

The published 53 ms is for orders of 256 bytes without an index. `--preset national` is the load of the targets T1 to T13.
This entry has the choices that the targets left open, the cost of the harness, and the baseline of release 0.4.0 (`fad6f5e`).

Every figure is one run on an idle machine with 32 virtual cores, with the new workers and `--node-binary`. No run had a violation.
The runs at scales 0.2 and 0.3, the profiles at 0.3 and 0.55, and the cases without the preset copied the log during the load.
Times are in ms, and a pair is p50 / p99. Latencies leave out failed writes. The names are cases of `benchmarks/run_cases.py`.

## Choices

| Question | Choice | Reason |
|---|---|---|
| What is a section? | 1,000 / rank for each event, times the scale | The hot event sells 20,000 seats in 3 s, so a fixed watch needs a section that does not sell out. By calculation, 200 sections give 310,000 deliveries/s and 1,000 give 62,000 |
| Rejections | A supply of 0.86 seats a hold | The first guess, 0.72, rejected 79% |
| Half compressible | 120 random characters in each item | With 64, LZ4 left 38% |
| Time to live | 5 s | Expiries must reach their steady rate within the warm-up |
| Do the constraints ever act? | One write in 1,024 is repeated, and one order in 1,024 duplicated | Otherwise a database that ignored keys and uniqueness would pass |
| Shards of the checker | Ranges of sections | With a modulus, a seat map across cold sections would go to every shard |

`workload::tests` checks the mix, and `checker::tests::national` corrupts a history for each new check.

## The release

| Target | Case | Seconds | Answered of offered | Holds | Order p99 | Other |
|---|---|---|---|---|---|---|
| T1 | `national-0.1` | 30 | All 9,607 | 38.7 / 51 | 51 | Seat maps 0.5 / 2.1, watches 0.3 / 3.1, 1,014 bucket writes/s, 675 µs of node CPU a write |
| T1 | `national-0.2` | 20 | 18,953 of 19,263 | 45 / 82 | 2,993 | Confirmation p99 3,967 |
| T1 | `national-0.3` | 20 | 25,939 of 29,017 | 72 / 207 | 9,048 | Seat maps 1,001 / 2,620, watches 8,555 / 20,863 |
| T1 | `national-0.55` | 60 | 31,637 of 52,531 | 3,215 / 5,157 | 8,577 | 1.1 million failed writes; 98% of the deliveries missing |
| T1 | `national-1` | 60 | 30,228 of 93,758 | 5,123 / 8,055 | 9,615 | 3.7 million failed writes |
| T2 | `holds-alone` | 10 | All 3,668 | 29.8 / 43.4 | | Confirmations 30 / 43.4 |
| T2 | `holds-beside-4000-100` | 10 | 5,631 of 28,713 | 37.8 / 56.6 | 9,960 | Confirmations 6,365 / 9,951; 9.8 MB/s of orders |
| T2 | `holds-beside-100000-100` | 10 | 3,309 of 4,709 | 41.4 / 58 | 9,932 | Confirmations 5,168 / 9,917; 12.6 MB/s |
| T2 | `orders-4kb` | 15 | 8,892 of 14,992 | 39.8 / 66.7 | 8,429 | 27.5 MB/s |
| T3 | `orders-2kb-300000` | 15 | 113,174 of 300,075 | 1,756 / 2,870 | 2,872 | 196 MB/s, 48 µs |
| T4 | `links-3`, `links-12` | 6 | 6,265 of 24,097; 1,773 of 96,294 | 1,561 / 2,940; 1,728 / 2,879 | | 13.1 and 3.6 MB/s, both far overloaded |
| T5 | `small-600000` | 15 | All 600,000 | 89 / 122 | 122 | 17.5 µs |
| T5 | `small-indexed-200000` | 15 | 195,336 of 200,221 | 110 / 783 | 782 | 55 µs |

The release sustains scale 0.1. Two limits stop it between 0.2 and 0.3:

1. **Large orders, probably by their pacing.** Orders level off near 30 MB/s at every scale while the sequencer uses 0.36 cores, and confirmations wait with
   them. Orders of exactly 2,000 bytes passed 70 MB/s in the long run below.
2. **Watches.** Each decodes the log by itself (`collect_changes`, `Collector::add_entry`). They fill the read threads, and seat maps queue behind them.

| Cores by thread, from `profile_threads.py` | read | storage | client | commit | node | sequence | Workers | Emulator |
|---|---|---|---|---|---|---|---|---|
| Scale 0.1 | 0.6 | 0.2 | 2.5 | 1.3 | 0.9 | 0.34 | 3.9 | 0.6 |
| Scale 0.3 | 10.1 | 5.2 | 3.1 | 1.5 | 1.0 | 0.36 | 6.1 | 1.0 |
| Scale 0.55 | 7.2 | 4.9 | 4.1 | 1.4 | 1.0 | 0.35 | 9.5 | 0.7 |

## SlateDB

`national-SCALE:slatedb` for 15 s: embedded, holds and orders with their index rows, and no follow-ups, reads or watches. Most holds are rejected for an old row, which needs no commit.

| Scale | Answered | Holds | Orders |
|---|---|---|---|
| 0.1 | 8,972 | 0.2 / 463 | 136 / 592 |
| 0.55 | 49,099 | 0.5 / 1,209 | 443 / 1,469 |
| 1 | 56,054 | 5,278 / 13,936 | 9,636 / 14,395 |

## The harness

The guess was that generating JSON would be the workers' cost. No function of the generator is among their 36 largest symbols. Half of their time is in
the kernel, mostly for wake-ups, and most of the rest is the client's driver. A connection with a watch also pings after each 50 ms of silence.

| Flags | Worker cores | Generator lag p99 |
|---|---|---|
| Scale 0.1 | 4.1 | 0.7 |
| ... `--watch-count 0` | 2.6 | 0.7 |
| ... and `--connections 40` | 2.0 | 0.7 |
| Scale 0.1, `--workers 4` | 2.3 | 0.5 |
| Scale 1, `--order-bytes 120 --watch-count 0`; 59,000 answered | 16.3 | 77 |
| ... `--workers 32`; 82,000 | 12.9 | 29 |
| ... `--workers 16 --timer-resolution-ms 1`; 94,500 | 10.9 | 25 |
| ... `--connections 400` in 400 workers; 94,800 | 14.1 | 6.8 |

**So on 32 cores the workers are one of the limits at scale 1.** T1 on one machine needs a cheaper client, with fewer pings, timers and wake-ups for each request.
Moving the watches to fewer connections would hide that cost, and was not done.

The emulator's lag has p99 0.9 at scale 0.1, and 3 to 10 on a saturated machine. Copying the log during the load took 1.1 cores in the parent and 0.4 in the emulator,
since it reads every redundant slot, so the preset copies it afterwards. `--link-mbit` first read `/proc/net/tcp` for each connection between nodes, which took 10 cores with 12 nodes;
shared and lazy scans take 1.7 with the proxies.

The release cannot store the preset's bytes, so the test of ten minutes was `--scale 0.55 --order-bytes 2000 --watch-count 200 --workers 48 --connections 480`.
It answered all 52,400 writes/s, at holds of 104 / 747, with 42 GB of orders and 31.7 million entries. The bucket reached 71 GB, the machine's memory 91 GiB, and the disk grew by 20 GiB.
Recovery and the check took 173 s; the checker took 40 s of them, and 6.8 GiB. The manual's 110 GiB for orders of 2.4 kB is scaled from this.

## At the end of the round

`docs/reference/performance.md` has the figures of `8725248e`. These did not go there:

- **Thin LTO with one codegen unit,** alternating at scale 0.55 for 20 s: holds 57 / 99, 47 / 88 and 44 / 83, against 58 / 102, 55 / 97 and 56 / 98 without. The workers took 9.9-10.5 cores against 10.8-11.0.
  The machine's cores waited 76 to 144 s for the host in each round of these runs. Runs of 6 to 8 s on a quiet host, a few commits earlier and without LTO, gave 39-44 / 59-72; which of the three differences matters is not known.
- In one run without LTO, recovery and the check took 85 s instead of 13, and the process had not exited at its timeout of 110 s. It reported no violation. The cause is unknown.
- A minute at scale 1 took 37 GiB in all, with 70% of its writes answered; 25 s at scale 0.55 took 14 GiB.
- The workers take 18 µs for a write of `orders-2kb-300000` (5.4 cores) and 9 µs for one of `small-1000000` (8.8 cores). Their lag had p99 13 and 125 ms, so the generator is a part of the second case's latency.
- `uncached-reads`, 12 s: 253 GETs/s for 5,000 reads/s, or 0.05 a read, at 0.8 / 25.
- `links-12` had an emulator lag of 370 ms at p99, so the harness may be a part of its collapse.
- Not run: ten minutes at scale 0.55, `replace-nodes`, and 100,000 watches at scale 1.
