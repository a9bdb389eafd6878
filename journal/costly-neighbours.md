# Costly neighbours beside peak load

## Problem

The goal is a hold p99 of 100 ms, no leader change and 4 GiB a node beside any valid client. Most cases of
`benchmarks/run_neighbour.py` had never run at full size, and one run of `increments` had a p99 of 566 ms.

## Result

One run each at `5b97dd4`, on profile `brief` at 15,000 writes/s, for 8 s (15 s for the last two). The load average includes the run itself.
No run had a leader change, a failed on-sale write, a wrong answer or a refusal of the neighbour. The release was not run alternately.

| Neighbour | Hold p50 / p99, ms | Largest node, MiB | Neighbour's answers a second | Load average |
|---|---|---|---|---|
| `increments` | 66 / 86 | 792 | 78 | 24 |
| `large-inserts` | 65 / 86 | 1,093 | 73 | 20 |
| `field-updates` | 52 / 76 | 470 | 431 | 16 |
| `field-checks` | 49 / 70 | 250 | 412 | 15 |
| `rejected-creates` | 50 / 75 | 511 | 1,784 | 15 |
| `flood` | 51 / 74 | 496 | 18,235 | 15 |
| `large-reads` | 50 / 72 | 1,023 | 67 | 14 |
| `exists-checks` | 55 / 79 | 888 | 216 | 14 |
| `bulk-replacement` | 63 / 88 | 840 | 95 | 14 |
| `expiry` | 50 / 73 | 823 | The emptied table scans in one page | 15 |
| `backfill` | 52 / 74 | 1,059 | A million rows in 1.5-2.1 s | 11 |

`large-inserts` for 40 s gave 65 / 86 and 1,245 MiB.

## A wrong guess

The 566 ms were blamed on PUTs that slow down with their size. On `brief` they do not. The cause was mostly a shortage of cores: the
unchanged limits gave a p99 of 965 ms at a load average of 166, 120 at 90, and 88 at 9. The run at 166 also failed 1,477 on-sale writes, before
the client's throttle was fixed, and `expiry` at 237 had one leader change. Neither was diagnosed, and neither recurred.

What remains is that a batch above `repeat_bytes` is not repeated. So the median rises from 50 to about 65 ms beside 1 MB rows.

## What each change gained by itself

Single runs. Figures are hold p50 / p99 in ms, and then the neighbour's answers a second.

**The sequencer scans 64 KiB of JSON itself, down from 1 MiB.** The old limit assumed 1 ns a byte. A row of short members takes 15, so
`field-updates` kept that thread 91% busy, at 1.5 ms an evaluation. It is now 25% busy. At load averages of 9 and 16, 67 / 89 and 628 became 52 / 76 and 431.
`increments`, whose row is one long string, did not change.

**Costly submissions get a quarter of their bytes while a cheap one is uncommitted.**

| Divisor | `increments`, load 9 | `increments`, load 80 | `large-inserts`, load 51-67 |
|---|---|---|---|
| 1 | 65 / 88, 137 | 73 / 109, 139 | 67 / 97, 122 |
| **4** | 65 / 85, 77 | 74 / 102, 76 | 66 / 87, 72 |
| 16 | | 64 / 92, 35 | 60 / 86, 34 |

With spare cores this gains only 3 ms, and costs the neighbour 43% of its rate. It is kept for the 7-10 ms that it gains when cores are short.
A bulk load without cheap writes beside it keeps the full limit.

**Background entries get 8 MB/s, where they had 256 KiB of every batch.** Each pair ran at the same time, so under the same noise.

| Case | 256 KiB a batch | Changed |
|---|---|---|
| `expiry`, load 88, with a fixed 32 KiB a batch | 54 / 135 | 53 / 85 |
| `backfill`, load 150, with a fixed 32 KiB a batch | 87 / 147 | 80 / 153 |
| `backfill`, load about 60, with 8 MB/s | 69 / 145, fastest build 1.0 s | 64 / 147, fastest build 1.6 s |

So it helps a mass expiry, and shows no gain at p99 for a build. A fixed size would slow a lightly loaded log, whose slots are up to five times
further apart, so the share follows time. 8 MB/s is 32 KiB a batch at peak load.

## Open

- The 28 s of expiry jobs with a unique index (`background-work.md`) were not reproduced or explained. The case `expiry` has no index.
- In most runs of `backfill`, checking the index by a scan of a million rows took about 100 s. In the run that was inspected, a follower served it on a tenth
  of a core, so it probably waits for one GET after another.
- A cheap submission may scan 8 KiB of JSON, about 120 µs with short members, and cheap submissions are sequenced in arrival order. No case floods with those.
- No case ran on a profile whose latency depends on size (`s3`, `tail`).

The two lanes described here were replaced; see `measured-cost.md`.
