# Placement advice

## Problem

Two controllers moved clients, both by refusing a valid write: a saturated leader shed them, and a node that was cut off redirected them.
The client then waited 20 ms, less than any commit, and resent everything in flight. Nothing ever moved a client back, so two failovers left all clients on one node.
Times are in ms; a pair is p50 / p99.

## Design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What the advice names | Nothing. The source says "move", and the destination says "join" | An address: clients know nodes by host names, proxies and load balancers that the nodes do not |
| How a client moves | It opens the next connection first, and drains the old one | Closing first makes every write in flight ambiguous, and waiting first delays new writes by a commit |
| Who decides | The leader, from the followers' counts | Each client, by its own latency: a queue at the leader slows every path, which no single client sees as its doing |
| Old nodes | The client omits `Subscribe` once after a node has closed the connection on it | A flag in the hello, which released nodes deny |
| Old clients | A node that is cut off closes their connections | Nothing at all: they would stay on a node that has also lost the store, since it answers pings |

## The leader, when it has room

One machine with 8 cores and 12 workers, alternating, with the share forced:

| | Even | All on the leader |
|---|---|---|
| Peak load on `brief`, four runs | 43.5-44.0 / 58.0-59.3 | 41.1-44.6 / 54.9-59.2 |
| `zonal`, four runs | 12.1-13.2 / 19.5-21.4 | 11.1-11.7 / 17.7-18.7 |
| 100,000 writes/s, four runs | 50.6-59.7 / 72-120 | 50.4-54.0 / 73-79 |
| Peak load from 10 other machines, one run | 50.3 / 71.3 | 54.9 / 77.3 |

So the right answer depends on the network, and the queueing delay tells the cases apart: on separate machines it is 1.3 to 5 at peak load even with equal shares.
With the rule, six pairs of runs on one machine gave 40.3-41.5 / 52.1-54.5 and once 44.8 / 60.8, against 40.8-42.5 / 54.3-58.3 with equal shares.

**With 400 workers it did not pay.** Three alternating runs on 32 cores:

| | Equal shares | The leader takes all |
|---|---|---|
| Peak load | 41.0-41.3 / 52.7-53.7 | 41.0-41.2 / 52.7-53.4 |
| Slowest hold when the leader is killed | 119-122 | 136-137 |
| When it is paused | 155-160 | 169-196 |

So the leader gathers at most 64 clients, and a fleet of 400 stays evenly spread.

## What was wrong at first

- **The first version kept shedding,** as a leader's weight that fell while it was saturated. With [grouped writes](network-roofline.md) a direct client costs the leader's link
  about the bytes of a forwarded one, and one run at 400,000 writes/s with no clients on the leader, before credits existed, collapsed. On one machine, a follower's thread became the limit instead. The rule is gone.
- **Reports left out the clients that had been told to move.** The leader's target was then short by just those clients, and it turned the last of them away.
- **A new send interval went to every client at once.** That wakes thousands of idle ones, so it now follows the client's next write.

Not done: a follower that lags, but still answers, keeps its share. On a machine that lost a quarter of its CPU time to its host, its clients waited a second while the others took 140.
