# A slow leader on separate machines

## The question

With 0.5.0, a leader that fell behind at scale 1 [stayed behind](national-on-separate-machines.md). Admission, catch-up and the clients' reconnects have changed since.
One machine cannot tell whether that ended, because scale 1 fills its cores. So: if the leader loses half of its CPU time, during the first second and again for 10 s, are all writes answered, and does the backlog drain within 5 s?

The smallest cluster that can answer is the earlier one, where 9 nodes answered only 57,500 writes/s: 12 nodes, 5 emulator shards and a checker of 8 cores each. The workers get 16 machines of 4 cores instead of 20.

## Method

`a85dfd4a` and `be2025d2` ran alternately, each with its own workers, built without LTO, with TLS and tokens. Each run had 5 s of warm-up and 35 s of scale 1. The leader was stopped for 4 ms of every 8, in seconds 0 to 1 and 15 to 25.
The hosts withheld 1 to 5% of the leader's CPU time, and up to 47% of a follower's. The checker read the log, with a clock tolerance of 50 ms and a visibility limit of 30 s, and no final scan. No run had a violation, a refused or unknown write, or a failed read.

| Run, in order | Writes/s of 95,600 | Hold p50 / p99, ms | Median hold at 20.5 s; at 25.5 s | Largest node, MiB |
|---|---|---|---|---|
| `be2025d2` | 95,500 | 101 / 899 | 136; 84 | 3,592 |
| `a85dfd4a` | 95,300 | 87 / 383 | 112; 67 | 3,056 |
| `be2025d2` | 95,600 | 87 / 434 | 146; 69 | 3,209 |
| `a85dfd4a` | 95,600 | 91 / 618 | 315; 77 | 3,043 |
| `be2025d2` | 95,600 | 69 / 164 | 96; 55 | 3,198 |
| `a85dfd4a` | 95,600 | 71 / 183 | 99; 65 | 3,030 |

## Result

All writes are answered, and the backlog is gone within a second. **But 0.5.0 does the same, so these runs show no gain.** The latencies follow the time that the hosts withheld.
The wrong guess was that this throttle reproduces the collapse. The leader's machine was 44 to 50% idle, so half of its time still carries the load. The earlier collapses had up to 60% withheld, for the whole run.

## A restart of all twelve

One run of `be2025d2` at scale 0.4: all nodes were killed at 15 s and started at 16 s. The former leader replayed 580,000 entries in 4.1 s, and led 0.1 s later. Holds had their usual latency 7 s after the start.
7,039 writes were refused and 246 reads failed, with no violation. The target of 4 s and no refusal is missed: one replay of 15 s of log already takes that long.
The check of that run took 80 s, against 40 without a restart, which probably explains the earlier run that seemed not to end. The run of 0.5.0 beside it was void, because the next run replaced its bucket during the check.
