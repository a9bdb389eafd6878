# A node on each of 60 machines

## Problem

Sixty nodes collapsed at peak load as soon as the leader was late ([multi-machine.md](multi-machine.md)).
Everything that a follower did in a failover was multiplied by 59: rounds of at least 65 GETs, an inbox
object every 8 ms, and 96 warm store connections. In steady state the leader sent each batch 59 times and
got a stream of messages from every node.

Runs here have 400 workers, TLS and `brief`, and are single runs. The machines' network is tunnelled through
their own CPUs, and the tunnel costs more CPU than the node does. The final figures are in
[docs/reference/multi-machine.md](../docs/reference/multi-machine.md).

## Options

| Question | Options | Choice |
|---|---|---|
| Who gets the stream from the leader? | All; a deep tree; two levels | Two levels, each with about the square root of the followers. A deep tree would halve a relay's load, but adds hops and needs rules against cycles. Not built |
| Who assigns relays? | Followers among themselves; the leader | The leader, in each heartbeat. It sees every position in pings, and the assignment needs no state of its own to survive a failover |
| Who reads the log in a failover? | All; only standbys; all after a delay | Directly served followers at once, the others after a delay by rank. "Only standbys" would leave a cut-off node, or the last survivor, without progress |
| How does a new leader learn that a follower knows the new messages? | A new protocol version, which released nodes deny; a message that they ignore | `NotLeader` from the follower's side |

## Steps

| Step | Run | Result |
|---|---|---|
| Relays, late log reads, inbox pacing, forwards paced at 7.5 ms | 60 nodes on one core each, 15,000/s | Collapsed within 0.5 s, before any fault: 6,575 GETs of slots a second |
| | The same, 2,000/s, leader killed | No violation, one takeover of 442 ms, slowest hold 1,360 ms. The leader's machine was 78% busy, of which the node took 24 |
| Relays merge submissions; relayed followers ping at 100 ms; only standbys warm connections | Two cores each, 15,000/s, leader killed, then paused | No violation. Takeovers of 219 and 293 ms, slowest holds 1,075 and 1,172 ms. At most 341 inbox PUTs and 1,510 slot GETs a second, 500 of them the checker's |
| | One core each, 7,500/s | Over 20 takeovers in 10 s, see below |
| A relay that changes leader disconnects its subscribers; a deposed leader says so | Two cores each, 15,000/s | Takeovers of 182 and 221 ms, slowest holds 330 and 930 ms |
| | One core each, 7,500/s | 4 leader changes in 18 s, 7,099 writes/s, hold p50 950 ms, rows visible up to 8.4 s late. The leader's machine was 95% busy |

In the simulation, a failover of 60 nodes takes the same time as one of 6, and reads at most 200 slots more.

## What was wrong at first

- **Two groups of followers deposed each other without end.** A deposed leader resigned exactly like one that
  shuts down, so its standby took over at once and deposed the successor, whose standby did the same. Three nodes
  cannot form two such groups, so no test had shown it. It was probably part of the original collapse.
  `rival_successors_do_not_depose_each_other_in_turn` has 6 epochs without the fix and at most 3 with it.
- **A relay dropped submissions** while it changed leader, and they waited for the resend after 1 s. That was
  inferred from the slowest holds of just over 1 s, which went away with the fix.
- **After a stall of the leader, the first pings would each get rank 0**, since every other follower looked silent.
  Found by reading. Ranks now ignore the leader's own stalls.
- **Bytes looked cheap and messages expensive.** Merging submissions did not save the one-core machines. At peak
  load on two cores, an ordinary follower's machine uses 0.6 cores, a relay's 1.1 and the leader's 1.1 to 1.4,
  of which the node is 0.2, 0.4 and 0.5 to 0.6. A one-core machine on this network cannot lead at that rate.

## What relays gain by themselves

The steps above added relays together with other changes. These runs differ only in `min_direct_followers`, 4 or 1,000.
All nodes and 60 workers shared one 8-core VM, at 5,000 writes/s on `brief` for 10 s, without TLS or faults. The runs
alternated, the last two pairs in reverse order. The checker found no violation.

| Nodes | Relays | Cores of the busiest node | Cores of all nodes | Hold p50 in ms | Hold p99 in ms |
|---|---|---|---|---|---|
| 12 | On | 0.81, 0.91, 0.75 | 2.0-3.3 | 56, 48, 46 | 83, 68, 66 |
| | Off | 0.98, 1.11, 0.89 | 2.0-3.1 | 51, 47, 46 | 73, 66, 64 |
| 60 | On | 0.49, 0.53, 0.50, 0.54, 0.56 | 5.2-5.9 | 95, 68, 58, 71, 71 | 236, 119, 107, 150, 159 |
| | Off | 0.84, 0.92, 0.91, 0.75, 0.81 | 4.5-5.6 | 71, 57, 51, 76, 72 | 159, 106, 83, 146, 141 |

Relays take 16-18% of the CPU off the busiest node at 12 nodes and 28-45% at 60. They cost latency: p99 was higher in all eight
pairs, by 2 to 77 ms, on a machine that 60 nodes nearly saturate. They stay because the leader's machine is the limit of
a large cluster, and loopback hides the cost of sending each batch 59 times over a network. At 12 nodes the gain is small,
so a higher `min_direct_followers` may be better. That needs runs on separate machines, which were not made.

## Left alone

Each node still polls for checkpoints once a second and fetches the filters and hot rows of new tables, so those
GETs grow with the number of nodes: up to 312 a second and 102 MB/s here, after a compaction.

## Found by 50,000 seeds

- **A stale read (seed 19498).** A follower's round found its next slots missing, because they had been collected.
  Before the round's floor check, a checkpoint moved the resume slot past the floor, so the check passed and the node
  counted as current. The race is in the release too. Relayed batches carry no cursor, which leaves the resume slot
  far behind the state and made it reachable. A round that saw a slot missing below the floor now starts again.
- **No progress (seed 25951).** A follower could not reach its relay, and sent its submissions into that link. The log
  was idle, so it never lagged and got no other relay. Submissions now bypass a relay that is silent for 500 ms.
