# The national on-sale on separate machines

## The question

On one 32-core machine, latency rises once about 22 cores are busy, and the workers alone take 10 to 13. Scale 1 collapses within a minute. That run cannot tell whether the
database has a limit of its own near 95,000 writes/s, or only lacks cores, nor what packets and each node's link cost. So:

1. Does scale 1 hold for 60 s, and scale 0.55 for ten minutes, when workers, nodes and the store have their own machines? Where does a hold's time go?
2. Do more nodes add capacity?
3. What is the slowest hold when a node fails there?

The smallest cluster that can answer: one machine carries about 60,000 packets and 300 MB a second each way. Scale 1 is about 200,000 messages a second and 750 MB/s of seat maps,
so it needs at least 6 nodes, and 12 leave room. The store's traffic needs 5 emulator shards. The workers get 20 machines of 4 cores.

## Method

Twelve nodes, five emulator shards (`s3-bucket`) and the checker have 8 cores each, and the workers share 20 machines of 4. TLS and tokens are on. All are virtual AMD EPYC machines on shared hosts, which withheld
2 to 36% of a machine's CPU time. The network is tunnelled through the machines' own CPUs, at about one core of a busy node, and an idle round trip takes 2 to 3 ms. Speeds vary between runs and machines.
Each machine was sampled once a second from `/proc` and the nodes' metrics. Every run was checked against the log, with a clock tolerance of 20 ms.

## Where the time went, at `1097a9c7`

Scale 1 for 40 s: all 95,500 writes/s were answered, with no violation. So the collapse on one machine is a lack of cores. Times are in ms.

| | Measured | Limit, and how it is counted |
|---|---|---|
| A hold, typical / slowest 1% | 133 / 834 | 39 / 49: the store's 31 / 41 for a log of 11 MB/s, plus three round trips of 2.5. The log has 16 MB/s, so this is slightly low |
| The same at scale 0.55; at 0.1 | 61 / 220; 38 / 78 | |
| From a batch's close until it is durable, mean | 77; 40 at scale 0.55 and 27 at 0.1 | 31. Only 342 slots started a second, of 193 kB each, and such a PUT takes 67 |
| The rest of a typical hold | 56 | 7.5. It is spent in forwarding, pacing, relaying the log, and waiting for a core |
| Mean write on a node, orders included: half of the nodes / 90% / the last | 212 / 230 / 264; the leader 134 | About 75: a segment and a slot |
| CPU time of the nodes up to the 90% | 23% computing, 30% in the kernel, 0% on disk, 11% withheld, 36% idle | The kernel's share is mostly sending and waking threads |
| Threads of the leader, running / waiting for a core | Evaluation 0.90 / 0.56 cores, clients 0.84 / 1.11, commit 0.43 / 0.70 | 5.1 of 8 cores were busy, so the work comes in bursts |
| Why the last nodes were last | More work, in bursts, and waiting for others | A flush job sends its tables at 200 to 280 MB/s. In that second its node's mean write took 400 to 1,100. Three followers lost the leader's stream for over 75 ms. Withheld time explains little: the node that lost 36% had a mean of 215 |
| Slowest hold at scale 0.55 when the leader is killed; pauses; stops; a follower is killed | 674, 768; 541, 1,184; 356, 665; 681, 346 | About 200. Each takeover ended 190 to 240 after the fault, so most of the time passed after it |

The store received 79 MB/s of segments, 83 of archive and 164 of tables, and sent 98 of segments and 300 of tables. During these runs the checker copied the log from the first shard, which added to that shard's load; later runs copy it afterwards.

## Later builds

Each row is one run, and the machines differ between the groups. The share that a host withholds changes within a minute, up to 60% of a machine, so only large differences count. Checked runs had no violation.

| Build | Nodes | Scale | Writes/s answered | Hold p50 / p99 | Failed reads | Withheld from the leader |
|---|---|---|---|---|---|---|
| `1097a9c7`, on the first machines | 6 | 0.55 | All | 75 / 138 | 0 | 10% |
| The same, on other machines | 12 | 1 | About 15,000, by the leader's counter; the check failed to read the store | | | 6% |
| With the leader's pipeline and paced jobs | 12 | 0.55 | All | 50 / 136 | 0 | 1% |
| | 12 | 1 | 33,000 | 5,089 / 9,291 | 201,000 | 4% |
| | 12 | 0.8 | 8,100 | 8,334 / 9,983 | 20,000 | 59% |
| With the first rate limits | 12 | 1 | 14,600 | 8,964 / 9,963 | 11,000 | 60% |
| | 9 | 1 | 57,500 | 736 / 2,574 | 331,000 | 4% |
| | 18 | 1 | All 82,000 that were offered | 108 / 411 | 16,000 | 18% |
| Without the resends after a change of relay | 12 | 1 | 94,400 | 115 / 756 | 256,000 | 1% |
| `466748a3`, with limits only at saturation | 12 | 1 | 45,500 | 1,904 / 3,918 | 298,000 | 26% |
| `81e45d49`, whose leader sends clients away | 12 | 1 | 57,200 | 1,060 / 3,669 | 71,000 | 33% |
| | 12 | 0.55 | All | 59 / 311 | 31,000 | 10% |
| | 6 | 0.55 | 51,600 | 89 / 540 | 366 | |
| | 3 | 0.55 | 33,200 | 653 / 3,300 | 127,000 | 11% |
| `0fe357e6` without rate limits | 12 | 0.55 | All | 64 / 690 | 0 | 14% |
| With them | 12 | 0.55 | 52,600 | 126 / 625 | 4,600 | 21% |

With `81e45d49` at scale 0.55, eight faults 6 s apart gave slowest holds of 850 and 2,911 (leader killed), 954 and 2,223 (paused), 1,251 and 2,669 (stopped), and 2,097 and 2,856 (follower killed).
Holds between the faults also reached 1 to 2 s, and the checker read the log during that run.

### An overload that sustains itself

The first run's result did not repeat. The load starts as a step, and the first second takes 300 ms or more. Where the leader then falls behind, it stays behind, at a load that it can otherwise carry. The loops:

- **Resends.** The leader received 60 to 90 MB/s for 15,000 to 33,000 decided writes/s, against 29 for 95,000. Late pings made clients reconnect and resend, and each change of relay made a node resend all its pending writes. After the [fixes](leader-pipeline.md) it receives 25 to 30.
- **The leader's clients.** Reads and watches took half of its CPU time, and evaluation waited behind them. Sending clients away cut its own writes from 8,800 to 2,900 a second, but not its `read` and `watch` threads.
- **Slow followers** read every repeat of the log from the bucket, at up to 1,400 GETs and 130 MB/s. This is unchanged.

Wrong guesses: that the leader's bytes were inline orders, and that the withheld time came from first-touch page faults. Touching 1 GiB took 1.0 to 1.7 s on every machine, and busy loops got all their cores.
Idle-priority busy loops beside the nodes did not prevent the collapse. The guests' kernel is set to pack threads onto few cores, which would explain why threads wait as long as they run beside idle cores.

### Ten minutes at scale 0.55

`466748a3` on 12 nodes answered all 53,000 writes/s for 420 s. The mean hold inside the nodes was 56 to 83 in each 30 s, without a trend, until one emulator shard's host withheld a third of its time.
From 360 s that shard sent 200 to 400 MB/s, its link's limit, while the others sent 40 to 200. Requests to it timed out, jobs were repeated, checkpoints stopped, and writes were refused at the limit of unsaved state. It did not recover.
The router finishes a request that its client has abandoned, so it may have added to this. Real S3 has no such shard. The history was not checked: the log could not be read in time.

## Where the time went, at `81e45d49`

Scale 0.55 on 12 nodes, as p50 / p99 of the nodes' histograms.

| | Measured | Limit |
|---|---|---|
| A hold, at its client | 59 / 311 | 39 / 49 |
| In the follower that received it | 51 / 232 | 36 / 46 |
| In the leader | 37 / 75 | 31 / 41 |
| Of that, from the batch's close until it is durable | 35 / 61 | 31 / 41 |
| Waiting for and in the sequencer; for a slot | 1.8 / 11; 0.2 / 3 | 0.5 |
| A follower's round trip to the leader | 7.5 / 93 | 2.5 |
| A follower's cores: busy, withheld, idle; on disk | 3.3, 1.7, 3.0; none | |

The typical hold is within twice the limit, and most of it is the store. The slowest 1% is six times the limit, and most of that passes outside the leader: the last machines are slower ones, of which the worst lost 4.8 of its 8 cores.

## What stands in the way

- A node keeps its clients, and a leader its role, on a machine that has lost half of its CPU time.
- At scale 1 the leader needs about 5 of 8 cores, so it has no room to drain a backlog. Holds do not pass orders in its queue, and credit cannot fall below one write for each of 10,000 connections.
- These machines cannot show a p99 near 55: at scale 0.1, a cached read already has p99 32.
