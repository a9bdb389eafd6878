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
