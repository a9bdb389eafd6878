# The leader's pipeline: from a forwarded write to its verdict

Times are in ms, and a pair is p50 / p99. "The writes" are `--preset national --read-rate 0 --watch-count 0 --workers 16 --timer-resolution-ms 1`: 96,000 a second.
Each figure of real nodes is **one run** of 6 to 8 s on 32 idle virtual cores, of a build without LTO, with the checker passing. The stages are the histograms `write_stage_duration_seconds`.

## Problem

The writes alone gave holds of 58 / 93 on 3 nodes and 76 / 125 on 12, although no thread of the leader was half busy. The guesses had been the leader's CPU time and its packets.

| Stage of a hold on 3 nodes, mean / p99 | Before | After | Limit |
|---|---|---|---|
| Receiving node: input queue, pacing, output queue | 1.1 | 1.0 | |
| `sequencing` | 5.2 / 12 | 2.7 / 8 | About 1: one job |
| `slot_wait` | 0.6 / 5 | 0.3 / 3 | 0.5 |
| `commit` | 47.1 / 79 | 37.0 / 55 | 29 / 42 |
| Links, both ways | 1.0 | 1.0 | |
| Slots a second | 507 | 940 | 1,000 |
| **The hold, at its client** | **58 / 93** | **44 / 66** | About 33 / 46 |

The limit of `commit` is from a throwaway model with the latencies of `s3`, one slot a millisecond and six copies of 12 kB.

Before the changes, on 6 nodes of a busy machine, the log took 1.8 cores of the leader, or 19 µs a write: workers 0.66, links and PUTs 0.45, the node's thread 0.36 and the sequencer 0.33. Decoding and applying took about 0.2 cores of each follower.
Neither is near the limit of an 8-core machine, so no CPU time was cut. **The limit was a chain of waits.**

## Changes

Each was switched off by itself, with the writes on 12 nodes. That fills the machine, so the p99 varies by more than some of the differences.

| Build | Holds | Slots/s | `sequencing` | `commit` |
|---|---|---|---|---|
| Before | 76 / 125 | 412 | 6.8 | 51.2 |
| **All changes** | **60 / 117** | 715 | 4.5 | 41.3 |
| Without small jobs | 69 / 129 | 519 | 7.0 | 46.2 |
| Without requests ahead; one at a time | 74 / 171 | 420 | 5.0 | 51.0 |
| Without steps of applying | 75 / 154 | 554 | 6.4 | 47.1 |
| Without Zstandard | 66 / 144 | 698 | 4.7 | 46.2 |

- **Small jobs.** While one job ran, arrivals waited until they filled another of 96 KiB. That size was chosen for a quarter of a millisecond, but references and holds take 2.5 ms for it. So one worker did everything, and the sequencer had entries only every 2 ms. Now three jobs of 12 KiB may run.
- **Requests ahead.** The node requests up to four batches, and the sequencer closes them by its own clock, with a tick if need be. The first version gave that tick the last batch's time, and with an interval of 300 it never stopped ticking. The simulation found log time 476 behind.
- **Steps of applying.** One slot can commit dozens of batches. The leader applied all of them before it streamed the first, whose writes are the slowest, and it started no slot meanwhile.
- **Zstandard** for batches of 8 to 512 KiB. The stream to 11 followers fell from 194 to 161 MB/s.
- **Forwarding** past 8 followers waited up to 4 at the node and again at its relay. It now goes to the leader itself, about every millisecond. The mean wait at the node fell from 1.7 to 0.6.
- **The leader's clients.** Its log counts as an eighth of all clients, so from 9 nodes on it keeps at most 64. Not isolated.

| Other cases | Before | After |
|---|---|---|
| `--preset national --scale 0.55` | 39.7 / 65.7 | 38.7 / 55.1 |
| 300,000 writes/s with orders of 2 kB | 68 / 276 | 42 / 139; 44 / 145 in a later series |
| The brief's load | | 41.0 / 53.0, $0.336 for a million writes |
| 1,000,000 small writes/s offered | 981,000/s at 164 / 374 | 954,000/s at 411 / 1,015 |

**The last row may be a loss.** Both runs saturate the machine. In a later series with thin LTO, the new build answered 826,000 and 884,000/s with over 30 s of host wait each. With 3 s of it for both runs, it answered 957,000/s without small jobs and 894,000/s with none of the four changes.

## The log's bytes

30,000 entries of the preset, in batches of 96:

| Entry | Share | Raw bytes | LZ4 | Zstandard 1 |
|---|---|---|---|---|
| An order by reference, with two index entries | 63% | 179 | 96 | 76 |
| A rejected hold with its idempotency key | 23% | 165 | 83 | 70 |
| A granted hold | 8% | 400 | 133 | 107 |
| A confirmation with its order inline | 3% | 2,836 | 1,412 | 1,100 |
| All | | 282 | 138 | 110 |

Level 3 gives 108. About 47 bytes of an order are random. Confirmations are a third of the log, and a segment would add a PUT to their latency.

## Overload on separate machines

A slow first second left 12 nodes at a third of a load that they otherwise sustain, with the leader receiving 60 to 90 MB/s instead of 29. These changes have tests, but **none was timed by itself.**

- A node sent all its pending writes again whenever its relay changed, and relays change most under overload. It now does so only if some went through that relay.
- A client's resend usually has a slightly later deadline, and was forwarded at once. It now waits until the first attempt is about to end.
- A worker evaluated each copy before the sequencer dropped it. After one copy, the sequencer filters the next 64 stages first.
- Each closed connection started a sweep of all pending writes.
- With those fixed, a leader whose host withheld a quarter of its CPU time still answered only 46,000/s. It had kept its clients, which took 1.8 of its 3.7 cores. By the code, a late follower reports nothing and invites no client, so none moved.
  Past 256 clients, the leader of 9 or more nodes now advises them to leave, which any serving node accepts.

**Relays were chosen by rank, not by speed.** In one run, the follower with the shortest round trip to the leader, 5, answered holds 25 to 110 later than the leader, and the best of those with a round trip of about 20 answered about 20 later.
The inference is that the first had a relay whose host withheld CPU time. A follower whose queueing delay is 5 above the lowest now gets no subscribers. Streaming to all was not chosen: it would end the scaling on slow links.

## What stands in the way

- **The store.** Half of a PUT's mean latency on `s3` is constant and grows with its size, so copies cost what they gain. Other patterns of repeats were no better in the model. An ideal erasure code over the recent batches gives 27 / 37 with three times the log's bytes, against 30 / 42 with six. It would change the rule of commits, and was not built.
- **A million small writes a second take 16 to 18 µs each,** against a target of 10. The profile is flat: the largest symbols are copies at 6%, LZ4 at 5% and allocation at 3%. Of 14.3 sampled cores, flushes took 3.0, the leader's workers 2.6, the `node` threads 2.0, clients 1.9 and scans 1.6.
- **There a batch holds all 16 stages,** because it waits for those that assume its log time. Only 110 slots start each second, and a write takes 30 to be sequenced and 17 more until its PUT, with the sequencer at 0.6 cores. Several log times in the pipeline at once would be the next step.
- **With a key and two indexes,** 365,000 of 400,000/s were answered at 50 µs each. The leader's workers took 4.3 cores, since a keyed order is evaluated as a whole transaction. Flushes took 3.3, and sorting layers for the benchmark's index scans most of 2.9.
- **At 300,000 writes/s with orders of 2 kB,** an order waits 940 at p99 for its credit and its segment, with 12 cores of the nodes in use.
