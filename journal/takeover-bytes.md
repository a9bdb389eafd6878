# The bytes of a takeover

## Problem

On separate machines, with a kill every 3.5 s, the first failover took 146-290 ms and later ones up to 2.4 s
([parallel-takeover.md](parallel-takeover.md#on-64-machines-a-killed-leader-was-not-replaced-faster)). The slow takeovers waited for their fences.

## Finding the cause

Ten machines: the emulator, three nodes and six for 400 workers, with TLS, at peak load. Each node logged every store request, and each machine its kernel's TCP counters every 100 ms.

The guess had been a cold connection pool and lost SYNs. In the two slow takeovers that were read in detail, of 565 and 997 ms, the candidate opened 7 and 111 connections
in the first 100 ms, no SYN was sent again, and no listener dropped one. The link was full instead, and a fence's response of a few hundred bytes waited in the same queue.

| What filled it | Evidence |
|---|---|
| The old leader's slots in flight | The candidate read 82 to 165 slots of 50 to 130 kB, although it had applied or been announced every batch in them. Even in a first takeover, fences took 154 ms at the median instead of 55, and PUTs sent 100 ms apart were answered together, just after the last GET |
| The candidate's own repeats | A restarted node sent 43 MB in 125 ms, in slots of 800 kB, at a load of 3 MB/s. Slots stayed at 130 kB for seconds, so the next takeover read more. That is why 12 s between kills was fine |
| A compaction on the candidate | It downloaded 50 to 85 MB/s, and packets were lost. A response of one packet is sent again after about 215 ms |

The repeat budget starts at a multiple of the PUT latency, which a node without a PUT takes for three GETs. A restarted node's last 32 GETs were the slowest of its
catch-up, because **the responses to a burst arrive in order of latency**.

The same bias made simulation seed 522121 stall for 23 s. Its candidate advertised a PUT latency that rose from 98 ms to 5.3 s within 300 ms, as the last responses of its burst
of reads arrived. No sample spanned an outage, as had been assumed.

## Options

| Question | Option | Result |
|---|---|---|
| Fewer bytes for the slots in flight | Do not read a slot whose fence is refused | Not built. A refusal does not prove that the slot exists, and the rule for a valid claim needs its batch headers |
| | Fewer repeats | Not built. They are what shortens every commit |
| | Read the first 4 KiB | Chosen. The envelope has its own checksum and every batch's hash, so the format and the rule stay. A slot with an unknown batch is read whole |
| An estimate without the bias | Drop the samples that span an outage or a failure | Not built. It misses a burst, and on a store that fails a tenth of its requests it keeps only the fastest |
| | Keep the 32 samples that started last | Not built. In a stream, those that have ended are the fast ones |
| | Time only three requests at once | Chosen. The choice does not depend on the latency, and three is what the estimator ignores, so one outage changes nothing either. The inbox search's cap on its hedge delay went |
| The first repeat budget | At most half of the old leader's hedge delay | Chosen. Even a fair sample of a catch-up is slow |
| The compaction | Move checkpoint duty off the standby | Not built. After a failover the only follower has it, and a handover discards its work |
| | Start no background request during a takeover | Chosen, for at most the request timeout |
| Detection | Ignore a node's delays until it is first current | Dropped. The later of the two followers' timeouts was about 4 ms shorter |

## The gain of each change

One binary with temporary switches, on the ten machines. The variants ran in turn, twice, with ten kills each. Slowest hold in ms, as median / worst.

| Variant | First run | Second run |
|---|---|---|
| Neither | 389 / 833 | 277 / 378 |
| Only the estimate and the first budget | 335 / 528 | 222 / 411 |
| Only the envelopes | 273 / 320 | 278 / 498 |
| Both | 302 / 428 | 238 / 465 |
| Both, the pause, and the dropped change to detection | 261 / 476 | 207 / 304 |

The hosts were busier in the first series, and that changes the result as much as a switch does. The unchanged build gave 577 / 1,120 and 259 / 442 in two other runs.
Only the first row against the last is a clear gain.

With the three changes that were kept, in turn with the release:

| Machines | Fault | Now | Release |
|---|---|---|---|
| 10 | Kill | 189 / 371 | 396 / 661 |
| 64 | Kill | 241 / 334, 247 / 322 | 386 / 448 |
| 64 | Shutdown | 178 / 352 | 369 / 463 |
| 64 | Pause | 280 / 352 | Not run |

## What remains

- A kill costs 60 ms for the writes in flight, 55 to 80 for detection and 105 to 130 for the takeover. The kernel closes a killed process's sockets only after 25 to 80 ms.
- One lost packet adds up to 200 ms: a fence is sent again after about 150, is refused, and is then read.
- A restarted node downloads about 700 slots with all their repeats. On a link that the store shares, that raises the median latency by 20 to 60 ms for 200 ms.
