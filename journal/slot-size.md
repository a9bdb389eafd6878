# Small slots under a high load

Times are in ms, and a pair is p50 / p99. "The writes" are `--preset national --read-rate 0 --watch-count 0 --workers 16 --timer-resolution-ms 1`: 96,000 a second, and a log of 14 MB/s.
Each figure of real nodes is one run of 8 s on 32 idle cores, with a temporary patch that printed the state of the policy.

## Problem

At scale 1 the writes alone gave holds of 187 / 388, with 6 cores idle. The store allows 31 / 44. The guesses had been CPU time and the log's bytes; it was neither.
The leader closed 50 to 100 batches a second, against 600 at scale 0.55, and a commit took 100 to 150. Three feedback loops kept it there, and each hid the next.

| Loop | Change |
|---|---|
| The policy filled 150 MB/s with repeats, and saved requests with a longer interval. On `s3` a larger PUT is slower, and the interval is a share of that latency | It measures what size costs |
| Without repeats, commits come in bursts. Followers then lag by over 20 while they apply one, which counted as a saturated link and took the byte limit to 0 | The first such signal counts only if even the fastest PUTs are 10 slower than usual |
| The next batch was requested only after the last had come back from the sequencer, which first waited for its workers. Larger batches make that round trip longer | No wait for under 64 KiB of stages, and a second request in flight from 40,000 entries/s on |

## The cost of size

The best number of copies hardly depends on the load. A throwaway model with a fixed depth, one slot a millisecond and the latencies of `s3`:

| Log | 3 copies | 4 | 5 | 6 | 8 | 6, at 2 ms |
|---|---|---|---|---|---|---|
| 8 MB/s | 28 / 54 | 27 / 44 | 26 / 40 | 27 / 38 | 28 / 38 | 34 / 48 |
| 14 MB/s | 31 / 57 | 30 / 48 | 30 / 45 | 31 / 45 | 33 / 45 | 39 / 55 |
| 30 MB/s | 39 / 73 | 39 / 63 | 39 / 59 | 39 / 57 | 41 / 55 | 49 / 71 |

A constant limit would cost a store like `brief` its 18 copies, so the policy fits the logarithm of the latency to that of the size. The slope is about 0.15 on `s3` and 0 on `brief`.
A linear fit was rejected by calculation: above 512 kB the slope of `s3` is a fourteenth of that of small PUTs, so large slots would look cheap and stay large.
Sizes vary too little by themselves, so a few slots repeat nothing. In `store_model.rs`, at 14 MB/s:

| Rules | `s3` | `brief` |
|---|---|---|
| Before | 46 / 68.5 at 370 PUT/s | 44 / 63.8 at 359 |
| Only the limit on repeats | 41 / 62.5 at 423 | |
| Only the short interval | 34 / 50.2 at 1,000 | |
| Both, with 4 copies and a probe in every 8 slots | 32 / 54.6 | 45 / 65.6 |
| **Both, with 6 copies and a probe in 64** | 32 / 45.4 | 44 / 63.0 at 357 |

Probes at the brief's load cost 1.9 at p99 on `brief`, so repeats of up to 64 KiB are exempt.

## Real nodes

| Build | Holds | Confirmation p99 | Order p99 | Batches/s | Node cores |
|---|---|---|---|---|---|
| Before; cold | 187 / 388 | 1,911 | 493 | 50-110 | 14.9 |
| The cost of size; cold | 146 / 322 | 608 | 435 | 100-190 | 14.9 |
| And no wait for small stages, with the changes of [the write path](write-path.md) | 60 / 108 | 107 | 224 | 450-580 | 13.2 |
| And the other two changes; cold | 75 / 210 | 212 | 299 | 250-460 | 12.8 |

**The rows do not isolate the changes.** "Cold" is the first run on a fresh machine, whose memory is touched for the first time; that was noticed too late, and only those three rows compare with each other.
In the last one the byte limit still fell to 44 kB once. The pair below differs by the last two changes, and by other work on clients and reads:

| Case | Before them | With them |
|---|---|---|
| `national-0.55` | 42.7 / 68.9 at 800 batches/s | 38.9 / 61.7 at 815-865 |
| 1,000,000 small writes/s on `brief` | 291 / 1,135 at 45 | 174 / 634 at 75-110 |
| `orders-2kb-300000` | 83 / 325 | 57 / 285 |
| The brief's load | | 40.7 / 53.7 |
| `--link-mbit 200 --workers 12` | | 52.8 / 76.9 |

## Open

- The second request did not give 1,000 slots a second. The node's thread issues the requests, and by its CPU time it spends milliseconds in each burst of commits. The next step is a request with a due time, which the sequencer keeps by its own clock.
- On a saturated machine, as at scale 1 with reads and watches, the leader still falls to 45-260 batches a second, and holds take 398 / 778.
- From 30 MB/s on, the byte limit leaves 3.5 copies on `s3`: 43 / 131 in the model, against 39 / 57 with six. On `degraded` at 30 MB/s, p99 in the model rose from 370 to 715; at 8, 14 and 50 MB/s it fell.
- On `s3` a log of over 8 MB/s now takes 1,000 PUTs a second instead of 370 to 800. `--slot-interval-ms` still caps that.
- A leader with zonal buckets requests one batch at a time.
