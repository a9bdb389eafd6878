# One slot a millisecond, and one budget

## Problem

Hold p99 on `brief` had been 70 since the first release, 3 above the floor of 241 slots/s. Hidden flags showed that 1,000 slots/s and 20 repeats
reach 53-56, but on separate machines they raised p99 at 100,000 writes/s from 156 to 642. The policy of [slot-policy.md](slot-policy.md) had six controllers,
each with thresholds in milliseconds, and none of them could tell whether a further slot gains anything. Times are in ms; a pair is p50 / p99.

## The idea: measure how far PUTs overtake each other

When a slot lands above the highest landed one, it passes some slots that are still in flight. Had it repeated exactly those batches, it would commit
everything before it. So that distance, the *reordering*, is the useful depth, and it can be measured whatever the slots really repeated.
A throwaway model of storage time alone, at one slot a millisecond:

| Store | Slots passed: p50, p90, p99 | Depth 4 | 8 | 12 | 16 | 20 | 32 |
|---|---|---|---|---|---|---|---|
| `brief` | 4, 10, 16 | 46.3 / 66.1 | 39.6 / 56.5 | 38.4 / 52.4 | 38.2 / 50.6 | 38.1 / 50.1 | 38.1 / 50.0 |
| `s3` | 2, 5, 9 | 23.3 / 35.0 | 23.8 / 31.3 | 25.0 / 32.1 | 26.2 / 33.4 | 27.4 / 34.8 | 31.0 / 39.0 |
| `express` | 0, 2, 3 | 7.4 / 10.1 | 7.4 / 10.1 | 7.4 / 10.1 | 7.4 / 10.1 | 7.4 / 10.1 | 7.4 / 10.1 |

The best depth is near the p99 of that distance on each store, also on `s3`, where bytes cost time. The first guess had been that `s3` needs the
least-squares fit of latency against size; it does not, and the fit is gone. No reordering means that further slots only shorten the wait for a slot, so the same number sets the interval.

## The gain of each rule by itself

From `slot_stream/store_model.rs`, which runs the real `SlotStream` in simulated time: 40 s, 15,000 writes/s of 170 bytes on `brief` unless stated, no CPU or network time.
Each rule was switched off by a temporary patch. These runs predate the last row.

| Rule | Case | With it | Without it |
|---|---|---|---|
| Repeat by the reordering | `brief` | 38.2 / 50.0 | The batches of a fixed 10 ms: 40.2 / 58.9 |
| | `s3` | 23.9 / 31.2 | Those of a fixed 20 ms: 27.2 / 34.6 |
| Fewer slots if PUTs land in order | Correlated latencies | 57.8 / 85.5 at 202 PUT/s | 57.7 / 85.5 at 314 |
| Fewer slots if the byte limit leaves few repeats | 100,000 writes/s | 45.4 / 67.4 at 296 PUT/s | 42.4 / 63.4 at 1,000 |
| | 600,000 writes/s | 67.5 / 83.6 at 179 PUT/s | 71.8 / 79.9 at 1,000 |
| A quarter of the setting on top of the fill time | 5,000 writes/s | 42.1 / 59.6 at 443 PUT/s | 41.3 / 57.8 at 498 |
| Slots without new writes after a burst | 400 blocking callers | 10,440 writes/s | 7,320 |
| Repeat overdue batches | A store that admits 500 PUT/s | p99 114 | 1,329 |
| The byte limit falls while followers lag | A link of 20 MB/s | 56.6 / 91.3 | 65.0 / 126.9 |
| It halves after 32 slow PUTs | The same without followers | 67.7 / 133.8 | 290 / 536 |
| Failures lower the request rate | A store that admits 100 PUT/s | 56 / 158 at 118 PUT/s | 4,679 / 15,953 at 905 |
| Refused hedges do not | `tail`, one write a second to a key | 38.8 / 51.1 | 39.3 / 53.0 |
| Run 2,048 slots ahead of a hole, not 512 | `tail` | p99 51.0 | 84.2, and 492 with one write a second to a key |
| A window of 64 | `brief` | 38.2 / 50.0 | 32: 39.8 / 57.8. 48: 38.2 / 50.5. 128: 38.2 / 50.0 |
| One batch more than the reordering | `s3` at 1,000 writes/s | p99 54.6 | 61.3 |

A window of 64 suffices, which halves the fences that had been planned: the highest landed slot lags by 52 slots at p99, and the interval is at least 1/64 of the latency.
A slot without new writes carries an empty entry. A slot with repeats alone would have changed the announcements to the standby and the zonal log, in which each slot has one new batch.

## Options that were dropped

- **The 90th percentile of the last 32 reorderings** instead of their mean. It is noisier: 20.5 copies of each batch instead of 18.6 for the same latency on `brief`, and 0.45 more at p99 on `s3`.
- **A fixed limit of 8 MiB in flight.** It leaves a slow store too few repeats (`slow`: 212 / 334, against 179 / 317) and none on `tail` at 300,000 writes/s (p99 223, against 90). The limit is now a rate times the latency.
- **A longest wait that follows the store's latency.** It would cost 80 requests/s at 500 writes/s on `s3`, and 300 on `express`. That wait bounds a bill, so it stays a rate: 48 slots/s.
- **Detecting a queue by the minimum latency**, as delay-based TCP does. It needs slots without repeats as probes, and a store whose latency drifts would look congested. It was not built.
- **The rule for a leader short of CPU** is gone. The byte limit stops repeats at the loads where it acted, and 600,000 writes/s are unchanged.

## Measured

32 cores, 400 workers, alternating with the release, seeds 1 to 3. In the first round the host took the machine's CPUs away for 120-270 s a run; it is in parentheses. No run had a violation.

| Case | Release | Now |
|---|---|---|
| `brief`, 15 s | 48.4-49.0 / 68.9-69.3 (50.5 / 70.8) | 40.6-40.9 / 53.3-53.7 (43.1 / 58.0), $0.335 for a million writes |
| PUT/s and MB/s | 245 and 27 | 998 and 48 |
| `s3` | | 26.1-26.4 / 33.6-34.1 (28.1 / 40.4) |
| `tail` | | 41.1-41.4 / 53.7-54.0 (42.1 / 54.9) |
| `--slot-interval-ms 4.15` | | 49.1-49.4 / 69.1-70.3 at 245 PUT/s and 20 MB/s |
| 400 blocking workers, writes/s | 6,980-7,130, in an earlier series | 9,310-9,340 (9,020) |
| 40,000 reads/s, p99 `local` and `strong` | 1.2-1.3 and 64-68 (15 and 96) | 1.3-1.5 and 52-53 (1.6 and 53) |
| 300,000 writes/s | 71 / 99-100 (146 / 806) | 74-75 / 102-104 (79 / 155) |
| 600,000 writes/s, p99, in that earlier series | 120, 122, and 1,047 with refusals | 115, 118, and 828 with refusals |

**p99 on `brief` misses 53 by 0.3 to 0.7.** An interval of 0.96 would gain about 0.35 and cost $0.349; it was not taken, since it fits only this price and this load.

Single runs on 8 cores with 12 workers, of the first version of the policy:

| Case | Release | Now |
|---|---|---|
| Links of 200 Mbit/s | 58 / 123 | 61 / 119 |
| Links of 600 Mbit/s | 49 / 71 | 41 / 55 |
| 1.5 kB orders | 50 / 74 | 47 / 69 |
| An import of 50 MB/s | 57 / 87 | 56 / 82 |
| 100,000 writes/s | 69 / 151 | 55 / 102 |
| `degraded` | 37 / 204 | 27 / 241 |

In a `degraded` episode a tenth of the PUTs fail, which the policy takes for throttling. The release's p99 there ranged from 187 to 281 over three runs, so one pair decides nothing.

### Separate machines

Three nodes with TLS, over a tunnel that carries about 55,000 packets/s for each machine. Runs of 8 or 10 s, alternating:

| | Release | Now |
|---|---|---|
| 15,000 writes/s from 60 machines | 58 / 82, 62 / 101, 61 / 91 | 49 / 68, 50 / 70, 69 / 165 |
| 100,000 writes/s from 10 machines, first version | 93,000-99,000/s, p99 411-528 | 100,000/s, p99 123-208 |
| 100,000 writes/s from 60 machines | 84,000-95,000/s, p99 532-681 | 66,000-87,000/s, p99 710-932 |

The rate yields as intended: in the last row the log made 138-170 PUT/s. But there every node is at the packet limit, and the throughput is about a tenth below the release's.
The first guess was the shorter handoffs described below, which make more packets; without the first and the third of them it was 75,000-87,000/s. Without any repeats it was 76,000 and 93,000/s, and
without shedding clients for a slow link 62,000 and 78,000/s. **The cause is open.** Not tested: the longer interval itself, the announcements to the standby, and the new rules by which clients and followers leave a slow node.

## What four times the slots cost

Peak load on `brief` for 130 s on 8 cores, with two nodes. A third node was started seven times; the other rows are from the 30 s after second 90. One run each:

| | Release | Now |
|---|---|---|
| Start of a node until it is ready | 539-600 | 515-567 |
| Its GETs of slots, and their MB | 210-532, 18-50 | 278-794, 11-35 |
| Deleted keys a second: mean, maximum | 241, 2,417 | 861, 1,025 |
| Open connections to the store, at most | 227 | 357 |
| New connections a second | Under 0.1 | 0 |
| HEAD requests a second | 22 | 64 |
| Objects, and GB in the bucket | 15,700, 1.9 | 85,000, 4.3 |
| Fences of a takeover | 40 or 64 | A window of 64, and the slots in flight |

The leader kept 1,024 batches for followers, which had become one second. With 4,096 a starting node read 451-1,556 slots and 19-66 MB, and was ready after 509-741;
with 16,384 the leader's stream reaches back to the checkpoint, and the node stops reading once it follows. The deletes are paced now, and had not yet reached the rate of the slots.

On `slow`, 24 s with 1,000 reads/s gave 159 / 240 at 217 PUT/s, without a failed read or write or a change of leader. Two kills of the leader gave slowest holds of 1,363 and 1,823. Two pauses gave 1,126 and 1,319 with 7 failed writes; a later build gave 1,230 and 1,304 with none.

## The time outside the store

A temporary patch recorded the time at each handoff of a quarter of the writes, on 8 cores with 12 workers on `brief`. Means in µs, for a client of a follower:

| To the store | µs | Back | µs |
|---|---|---|---|
| Caller to the node's socket | 133 | PUT's response to the leader's thread | 76 |
| To the node's thread | 134 | Applying the committed batches | 103 |
| To the leader's thread | 329 | The leader's own verdicts, until the stream is sent | 126 |
| Closed batch to the leader's thread | 117 | To the follower's socket | 270 |
| To the PUT's task | 167 | To its thread, and applying | 177 |
| HTTP, in the client and the emulator | 710 | To the client's socket, and to the caller | 481 |

That is 2.8 ms in a dozen steps, and nearly all of it is waking a thread in a virtual machine. Copies, checksums and compression do not show in the profile: repeats share their bytes
and their hash, and the payload is not signed. No forward pacing or barrier is on this path with three nodes. Each candidate by itself, on `express` with 32 cores and 400 workers, three runs of 4 s:

| Change | Order p50 | Cores of the nodes | |
|---|---|---|---|
| None, six runs | 9.59-9.73 | 3.7-3.9 | |
| No poll interval for submissions | 9.45-9.51 | 3.8-4.0 | Kept, while fewer than four events wait |
| The scheduler's progress does not wake the node's thread | 9.45-9.58 | 3.5-3.7 | Kept |
| Six tasks write verdicts, not three | 9.49-9.57 | 3.5-3.8 | Kept |
| Outputs leave after each input lane | 9.56-9.71 | 3.7-3.9 | No gain |
| Two commit threads, not three | 9.44-9.56 | 3.6-3.7 | Not kept: capacity with TLS was not measured |
| One commit thread | 9.57-9.62 | 3.3-3.4 | The same |
| All of them, with one commit thread | 9.35-9.49 | 3.4-3.6 | |

The floor there is 7.4, so about 2.1 remain. Not tried: committing a burst of batches in several steps, so that the oldest writes, which make up p99, do not wait while the newest are applied.

## Hedged reads

A range GET was sent again after 150 ms plus its size at 10 MB/s. On a shared link of 25 MB/s, `slotdb verify` downloaded 1,976 MB for 502 MB. Now only the wait for
the headers is hedged, after the measured latency, and it downloads 504 MB. The first version left a stalled body to the transport's timeout of 30 s; the rest of the range is now requested after 1 s.

## `degraded` is slower than the release

Three alternating runs of 30 s on 8 cores gave hold p99 369, 576 and 466, against 326, 227 and 242; p50 fell from 36-41 to 28-29. The guess was that a tenth of the PUTs failing
drives the request interval to its maximum. With each failure taking only one request from those of a PUT latency, so that the rate falls only above a fifth of failures, p99 was 471, 384 and 569.
The guess was wrong, and the change was dropped. Not tested: a window of 64 slots of 1 ms closes when the latency suddenly quadruples, and the byte limit halves after 32 slow PUTs.

### The cause

The model of the store got episodes, and showed it at once. After 32 slow PUTs the byte limit halved to below the bytes already in flight, so no slot repeated anything for a whole latency, and the smaller limit then stretched the interval to 20 ms.
The window played no visible part. The milder reaction to failures was right too, but this had hidden it. p99 in the model, from runs of 60 s that vary by about 40:

| | Four times slower | And a tenth fail |
|---|---|---|
| Before | 429 | 456 |
| Four copies of each batch and a short interval while PUTs are slow | 151 | 273-297, from the variant without any halving |
| Only the milder reaction | 321 | 490 |
| Both | 151 | 199 |

Without the halving, a link of 20 MB/s and no followers gave 466-496 instead of about 120, so it stays. Real nodes, six alternating pairs of 30 s: p99 165-191 against the release's 222-268.

On `correlated` the interval was a tenth of the latency, so the slowest writes also waited longest. A cap from the baseline latency gained 2.7 in the model and nothing with real nodes (89-91 against 85-87).
A cap of four times the setting gave 86, 86 and 86 against 86, 86 and 89, at the same 245-250 PUT/s.

## Repeats by size

A slot's repeats took at most an eighth of the unused bytes, so a batch of 1 MB got none. Now the n-th newest batch may take 1/(1 + … + n) of them. p99 in the model on `brief`, beside 32 MB/s:

| Entries of | 60 kB | 1 MB |
|---|---|---|
| An eighth | 79.7 | 79.1 |
| 1/n, 1/n² | 78.1, 77.3 | 75.2, 75.4 |
| The chosen rule, and large entries do not stretch the interval | 74.3 | 73.3 |

1/n² cost the first second of peak load 0.1 at p50. Collecting paced bytes into bursts looked good on `brief`, but on `s3` entries of 1 MB give twice the p99 of 60 kB ones, so it was not built.

## The queue of a slow link

With 1 ms slots, `benchmarks/slow-link` at 200 Mbit/s and peak load gave hold p99 164-318, against the release's 119-173. The counters of the links showed the leader's queue
swinging between 0 and 30 ms three times a second: the byte limit regained its loss in a few latencies, and overshot while the signal was on its way. The queue is passed by the PUT and
again by the stream. A checkpoint also fills one follower's link for 0.6 s, twice as long as before it carried the archive. Two runs of 10 s each, on 8 cores:

| Change | p50 | p99 |
|---|---|---|
| Growth of 1/64, not 1/8, after the link has queued | 64-65 | 144, 274 |
| Reno instead of the machine's BBR on the links from followers | 71-72 | 151, 209 |
| Reno, and no four copies while PUTs are slow | 68-71 | 178, 220 |
| Reno, and slow growth | 62-65 | 104, 135 |
| Reno, and a threshold of 6 ms, not 20 | 64-65 | 109, 126 |
| Slow growth, and a threshold of 8 | 59-63 | 92, 104 |
| That with Reno; without the four copies; with both | 62; 59; 58 | 95, 100; 92, 117; 86, 90 |
| **Slow growth and a threshold of 10, both only until the limit has doubled** | 59-61 | Four runs: 93, 105, 111, 187. The release, alternating: 118, 125, 139, 185 |

The first suspect, the four copies, was not the cause. A threshold of 8 at all times cost `brief` 5-7 at p99 in three pairs on a host that took CPU time away, since a follower that is
not scheduled also lags. So the first signal still needs 20. With that threshold of 8, `degraded` gave 146-159 against 143-157. The choice of congestion control stays with the operator.
