# Where the slowest hold of a failover spends its time

**Problem.** At `--preset national --scale 0.4` the slowest hold took 230 to 490 ms when a node failed, and a killed follower cost almost as much as a killed leader.

**Method.** A temporary patch made each client print its pings, dials and closes beside every slow hold, and made the candidate print each slot's PUT.
Times are in ms. The store is `s3-bucket`, where a small PUT takes 26 at the median, 49 at p90 and 102 at p99.

## The timeline

A paused leader, as medians of 7 faults before the changes and 14 after them, on an idle machine with 32 cores:

| Step | Before | After | Limit | How the limit is counted |
|---|---|---|---|---|
| Silence until the takeover | 57 | 56 | 50 | A ping interval and the least tolerance |
| The last fence | 108 | 76 | 56 | The slowest of 64, each the faster of two PUTs. 350 requests also take about 10 ms to leave |
| The claim's remainder, and the floor's GET | 20 | 18 | 15 | The fastest of three GETs |
| Applying and answering the backlog, for a client of another node | Not traced | 36 | 0 | Its slots land beside the fences |
| A client of the failed node: silence, reconnection and one commit | Not traced | 138 for the median of those over 95 | 131 | 50 until its ping, 50 for the pong, and a commit |

A drain has no silence. A failed follower costs only the last row, so 100 of its milliseconds are detection.

The slowest hold, as the median and the worst of 7 faults in 35 s, or of 14 in two runs. A killed node restarts after 1.7 s. No run had a violation or a failed write.
Only the first two columns alternated, and the last includes other changes to the leader, the jobs and the rate limits.

| Fault | `691e71d9` | `ef008a81` | `97ce49d8` | Target |
|---|---|---|---|---|
| `pause-leader` | 272 / 487 | 279 / 296 | 217 / 415, of 14 | 250 |
| `drain-leader` | 172 / 280 | 124 / 168 | 113 / 158, of 14 | 120 |
| `kill-leader` | 388 / 478 | 300 / 367 | **537 / 1,763**, of 14, with 3,466 failed reads in one run | 200 |
| `kill-follower` | 230 / 293 | 208 / 254 | **378 / 557** | 200 |
| `kill-leader`, 12 nodes at scale 0.3 | | | 193 / 291 | 200 |
| `kill-follower`, the same | | | 160 / 211 | 200 |
| `pause-leader` at the brief's load | | | 172 / 188 | 180 |

## What stands in the way

| Wait | Measurement | Next step |
|---|---|---|
| A restarted node answers its first clients late | In 6 of the 7 follower kills of `97ce49d8`, the slowest hold came 1 to 3 s after the restart. In a traced run, clients had just followed that node's `Join`, and their holds of 150 ms of arrivals all ended together | Not traced. The guess was that it advises `Join` while streamed batches are still queued. Waiting for that queue to empty gained nothing in one run: 348 and 763 after two restarts. It answers pings meanwhile, so look at its node thread and its first checkpoint |
| The store throttles in runs with restarts | 559 to 6,996 requests a run, and none at `ef008a81`. The tolerance then reached 100 to 490, which slowed the next kill | In one run of four follower kills, checkpoints hardly advanced: the restarted nodes were at positions 92,000 to 147,000 after 0.5 s, of a log that reached 1,043,000. So each read thousands of slots. Find why the flushes do not finish between kills |
| A client under rate limits waits 200 for its ping and 200 for the pong | One traced follower kill took 580 | It keeps an overloaded node's clients from reconnecting. Only another node can tell a client that its own is dead |
| Some clients leave after 140 to 260 instead of 100 | They had the slowest hold in 9 of the 14 pauses | Not traced. A late timer extends the wait by 50, and the workers share the machine |

## Changes

| Change | Evidence | Gain by itself |
|---|---|---|
| Each fence is sent twice, and the claim is hedged early | The last of 64 fences is the store's p99 | With the next row, the median of 21 takeovers went from 127 to 93, and the longest from 221 to 124 |
| A burst of store requests shares 16 tasks | Spawning 350 tasks took 6 to 16 ms of the node's CPU time, during which no follower was answered | That step is under 4 ms |
| A late pong is forgotten after 16 times its delay | One pong of 145 ms gave a later ping a timeout of 570. Pings are rare, so an estimate over 32 samples never forgot it | Not timed |
| A connection's round trip is at most its fastest request | A handshake among hundreds of others counted as the round trip until the first ping | Not timed by itself |
| Each failure doubles the ping timeout, not each round of failures | Clients left the busy next node after 50 ms, and then waited 300 ms for a handshake with the dead one | Not timed |
| A client thread starts 16 new connections in each poll, not one | A new connection got its first response after 50 to 150 ms, while old ones got pongs within 5 | Not timed by itself |
| The leader streams to the subscribers of a relay whose ping is overdue, and tells them | They waited for two tolerances and their own next ping, which is 100 ms apart | In the simulation of 12 nodes, the slowest write of 44 seeds takes 181. It took 261 while only the stream was moved |

### Duplicate fences

A model of 64 fences gave the time until all are known, as the median and p90 of 200 takeovers. The emulator applies a PUT at a random time within its latency; a real store may apply it at the end.

| Policy | PUTs | Applied at a random time | Applied at the end |
|---|---|---|---|
| A hedge after 2.5 medians, as before | 66 | 95 / 115 | 87 / 101 |
| GETs from the median on | 65 | 74 / 95 | 87 / 109 |
| A hedge at the median | 99 | 71 / 84 | 60 / 72 |
| A hedge once one of the last fences has landed, which shows that none is queued | 120 | 67 / 82 | 58 / 75 |
| **Two PUTs at once** | 128 | 56 / 75 | 49 / 63 |
| Three | 192 | 49 / 62 | 37 / 46 |

No policy gains over 5 ms on `brief`, whose latency is uniform. Duplicates [harm a store that queues](bugs/takeover-collapses-behind-request-limit.md), so they need an old leader that wrote a window of slots within 250 ms.
The first rule used its slots in flight instead. That count was 22 to 127 at one load, and a takeover with only some duplicates gained nothing.

### The lease rule

On `slow`, a node that needed the lease waited three store timeouts, about 3 s, although every known node had stopped leading. A node that had been cut off also waited for the holder's renewal, because it had once seen one.
It now waits one store timeout unless the log ends with a fence, and claims beside its fences. A follower also deposed a blocked leader with its first heartbeat, before that leader could route a request through it.

| `slotdb-audit run --storage-profile slow`, seeds from 95000, beside compilers | Runs over 6 s | Longest |
|---|---|---|
| `1097a9c7`, two at a time on three cores | 0 of 10 | 5.6 s |
| Before the change, four at a time on two cores | 3 of 15 | 7.6 s |
| `ef008a81`, the same | 3 of 20 | 7.4 s |
| `97ce49d8`, four at a time on four cores | 2 of 20 | 7.1 s |

So no gain is shown, and the limit is not met. After a restart of all nodes, one traced run took 2.6 s for the start-up probe, 2.6 s to read the log with delayed GETs, and 1.7 s for the takeover and the first commit. The first two could overlap.
In the simulation, overlapping faults stalled 5 of the seeds 0 to 2,299 for over 3.5 s, and seed 927 for 5.4 s. An earlier commit had 3 in 2,300 other runs. These seeds are 35, 413, 519, 826 and 927, and are not traced.

At `ef008a81` a cluster kept its leader for 10 minutes on `degraded` at 500 writes/s, on one core beside four busy loops at 1,000 writes/s, and behind a queue of 150 requests a second at 1,000 writes/s. No write failed.

## Wrong guesses

| Guess | Finding |
|---|---|
| On separate machines, all followers read the log after a takeover | They read no slot. In the three seconds that were examined with one or two slow nodes, those were uploading a job's 35 to 200 MB or had lost 40% of their CPU time to the host |
| Holds in flight wait for the whole takeover | The candidate applies them as it reads their slots. The slowest holds start at the fault or after it |
| A killed process is noticed at once | Its sockets close after 85 to 270 ms, once its memory is freed, so a kill is a pause |

## Not built

| Idea | Reason |
|---|---|
| The successor fences a later window while the drained leader still writes | By calculation 60 to 65 ms, against 67 with duplicates |
| A takeover without a listing while `direct-path` is open. The record would name the standby, and the leader would confirm an insert only once that node has its batch | It changes a safety rule, the record and the ping. Closing the record sooner would only shorten the exposure from 1 s to about 0.3 s, at two PUTs for each sparse insert |
| A client dials several nodes in turn without closing the earlier attempts | It matters only when several nodes fail together. Each silent one then costs 150 ms |
| Rank 1 does not wait for a silent rank 0 | A partition between the two would start both takeovers at once. The loss of both costs a takeover timeout |

## A cost beside release 0.4.0

With these changes, three tests of a period without a clock reading at cluster version 4 failed. A restarted leader now claims the log before its followers have read it, so they depend on its message about that period, which links of peer protocol 4 do not carry.
All three tests had such links between all nodes, one of them by mistake. They now start with present links, and the old setup is the expected failure of the known issue about 0.4.0. The faster restart may make that issue more likely. Restoring the longer log timeout alone did not make them pass.
