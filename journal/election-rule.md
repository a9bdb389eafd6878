# One election rule

## Problem

A paused leader cost a buyer 414-427 ms, of which 200 were detection: a timeout of 150 ms, then a round of reading the log, sometimes two.
A leader that could send but not receive took 1.2 s. There were four ways to take over, a table of lease conditions, a margin, two factors and
presence slots ([failover.md](failover.md), [slow-leaders.md](slow-leaders.md)). On a store with 300 ms PUTs, `local` reads never succeeded.

## Options

| Question | Options | Choice |
|---|---|---|
| Dead, or am I cut off? | Read the log, as before; ask a second node and wait; let the second node tell | It tells. Each follower keeps a link to the standby and sends `PreVote` when its own timeout passes, so no round trip follows detection |
| What is a sign of life? | Only an answered ping; any message; a field in every message with the leader's receive silence | Any message, until the leader sends `NotReceiving`. Answered pings alone would depose a leader whose heartbeat queues behind batches |
| How long is the timeout? | A multiple of the round trip; of the 90th percentile of delays; the longest recent delay | 40 ms, or the longest delay of 13 s plus as much again, plus twice the 90th percentile. Round trips and percentiles do not show a stall every 5 s |
| Has only the leader lost the store? | Compare GETs, as before; PUT the lease; PUT fences on old slots; a PUT whose `If-Match` cannot hold | The last, under a new name each time. GETs miss an outage of PUTs, one name allows one write a second on some stores, and fences would stay for ever |
| How does a new node know that an old leader has stopped? | A refused connection; a denial and then a refusal | The second. An advertised address can refuse from another machine, and a restored log names its source's nodes, so only the lease's holder counts |

The floor of 40 ms is not measured latency. With three busy loops for each core, the longest delay in 400 ms was 8 ms at the median and 22 at most;
without them it was 1 and 7, and 18 beside 400 worker processes.

## Results

Slowest hold in ms, as the median and the longest of 8 or 10 faults in one run: `brief`, 15,000 writes/s, 12 workers, everything on one machine of 8 cores.
The first column has this rule with the takeover of two rounds, the slot interval of 4.15 ms and the client of the release.

| The leader | This rule alone | With the [takeover of one round](parallel-takeover.md) and the rest |
|---|---|---|
| Is killed | 226 / 282 | 143 / 161 |
| Is paused | 282 / 317 | 161 / 168 |
| Shuts down | 212 / 248 | 112 / 118 |
| Reaches nothing | 249 / 265 | 167 / 182 |
| Receives nothing | 310, in the first fault | 192 / 223 |
| Reaches only the store | 251 / 268 | 177 / 301 |
| Loses the store | 552 / 591 | 501 / 532 |

Except in the last row, most new holds had their usual latency again at most 260 ms after the fault.

The steps for a paused leader: the standby and the second node time out 52-54 ms after its last message, the second node follows the candidate
5 ms later, and the claim is valid 94-102 ms after the takeover began. The paused leader's own clients arrive at about 105 ms.

Each change by itself, against a build without it. The rows of the leader's stop compare consecutive builds, which also differ in other changes.

| Without | Measure | With | Without |
|---|---|---|---|
| The client's ping timeout of 50 ms, instead of 100 | Paused leader | 165 / 178 | 212 / 238 |
| `NotReceiving` | Leader receives nothing | 261 / 282 | 442 / 801, over 4 faults |
| The leader's stop when it hears no follower | The same | 215 / 235 | 261 / 282 |
| | Leader reaches only the store | 253 / 270 | 266 / 313 |
| Stopping at once when every link has closed | The same | 177 / 301 | 252 / 289 |
| The second node's agreement | A follower is cut off | 61 / 194, no leader change | 492 / 934, 6 changes and 774 failed writes |
| The standing link to the standby | Paused; killed | 165 / 178; 137 / 152 | 162 / 170; 147 / 170 |
| Moving the clients of a deposed leader without followers | Leader reaches only the store | 266 / 313 | 225 / 305 |
| Any adaptation of the timeout | Epochs in 20 s of simulated starvation, 15 runs | 2-4 | 18-50 |
| Counting a timeout that follows another | The same | 2-4 | 2-6 |
| Counting a predecessor that returns soon | The same | 2-4 | 2-4 |

Three of these gain nothing measurable there. The standing link saves a TLS handshake, which costs nothing on loopback. The deposed leader's clients were not
the slowest, since the takeover after a void claim is. The predecessor's delay is for stalls that are seconds apart, which starvation does not have.

| Stability | Result |
|---|---|
| 10 minutes on `degraded` at 5,000 writes/s, with two busy loops for each core | No leader change, no failed request |
| 60 s at peak load with three busy loops for each core | No leader change |
| 30 s on `slow` at peak load | No leader change, no failed request |
| Four kills on `slow` | Slowest holds of 1.0 to 1.2 s, no failed write |
| 15 s of 503s for half, 90% or all of the requests, or for all PUTs | No leader change and no failed `local` read. With no answer at all, a read waits for the end of the outage |
| `benchmarks/slow-link` at 200 Mbit/s, 15,000 and 60,000 writes/s | No leader change. At 60,000, the release acknowledged 50,500-51,500/s, this rule with the old slot policy 47,500-50,500, and with the new one 44,200-47,700 |
| `slotdb-sim stalls`, 400 seeds: p50, p90, p99, longest | 1.34, 2.14, 3.13 and 4.07 s. The release's figures are 1.62, 2.31, 2.94 and 4.07 |

An upgrade from the release under load, with its own clients, had a slowest hold of 515-577 ms and no failed request, in three runs at 2,000 writes/s.
With the old leader paused instead of stopped, it was 4.6 s.

On 64 machines with TLS, 400 workers and two cores for each worker machine, in single runs of 4 or 5 faults:

| Nodes | Fault | Slowest hold, median / longest | Release |
|---|---|---|---|
| 3 | Paused | 236 / 261 | 727 / 987 |
| 3 | Killed | 348 / 477 | Not run |
| 60 | Paused | 622 / 822 | Not run |

Each fault caused one takeover. The checker reported order violations in all four runs, the release's included. The machines' clocks were about 100 ms
apart, against its tolerance of 50, so those runs do not check the order. With three nodes, a kill was detected after 36-92 ms and the takeover took 113-134, once 349.
What the slowest holds waited for beyond that was not established; the killed node's clients need new TLS connections. With 60 nodes, the delays of the network raised the tolerance
to 100-140 ms. The first takeover took 106 ms and the later ones 251-485, nearly all of it for fences. A standby with too few open connections to the store is a guess.

## Wrong guesses

- **A limit of eight tolerances on each delay bounds the damage of a pause.** The limit grows with what it admits. Unrelated pauses and partitions drove the
  tolerance to 2 s, and the longest simulated stall to 7.5 s. The limit is now fixed, unless one delay directly follows another.
- **A predecessor that pings soon after the takeover was only late.** One that cannot receive does so too. From the second such fault on, the slowest hold was 580 ms.
- **The leader's report of the store's latency stays useful after it is gone.** A PUT that spanned a pause made it many seconds, and a cut-off follower then never
  fell back to the inbox. Two simulation seeds missed their progress timeout. Requests that span a stall now give no sample, and a node without a leader uses its own GETs.
- **After `NotReceiving`, the next heartbeat comes as soon as the leader receives again.** On separate machines the ping queued behind the resent backlog, and two
  nodes deposed each other twice within 600 ms. The leader now answers the first message, and a new leader gets 320 ms more for a second.
- **That allowance can simply be subtracted from the delays.** Starved leaders were then replaced once a second, since nothing was learned. Only its first half hides delays.
- **The backlog of a failover ends 1.5 s after the leader changes.** On `slow` the takeover alone can take longer. The send window then took the late answers for
  overload, and 683 writes were refused. The period now counts from the end of the takeover.
- **Presence slots served only the election.** They also showed a node that it was cut off from an idle leader. A node that nobody answers now assumes so.
- **`local` reads on a slow store need a larger staleness bound.** A waiting read compared each proof with the present time instead of its own arrival. The bound is unchanged.

## Long stalls under overlapping faults

`slotdb-sim stalls` had a stall of over 3.5 s in 2 of 400 seeds, and in 12 of 2,800.

| Change | Result |
|---|---|
| Count the detection delay once in the lease rule, not again for each standby ahead | The 12 of 2,800 already have it, so no gain was seen. Kept, since it only removes a wait that the conditional PUT makes unnecessary |
| `NotLeader` says how long ago its sender heard the leader | Seven of the 12 seeds fell below 3.5 s, six of them below 1.9. A later build, with other random draws, still had 10 of 2,800, and 4.4 s at most |

A log of each follower's rank showed the second cause. The two followers' tolerances differed by more than a takeover timeout, so one still answered that it heard a paused leader.
The standby took itself for cut off and gave up its rank, and the other node then left it a turn. The stalls that remain have three faults at once, most of them with a tolerance at its limit of 2 s.

An audit had seen a starved candidate take 8.9 s. Pauses alone do not explain that: in the simulation, one that runs for 10 ms of every 100 leads within 300 ms. It also needs
seconds of CPU time, and a standby kept its rank however far it lagged. It now loses it. That this was the cause is inferred. Three runs of that audit on 4 cores then stalled for at most 2.3 s.

Seed 522121 stalled for 23 s behind a candidate that advertised a PUT latency of 5.3 s; [takeover-bytes.md](takeover-bytes.md) has the cause.
Seed 590220 made slow progress through the inbox: only the one search after a find came early, so a writer that waits for each verdict took 508 ms a write. It takes 223.

## What remains

- In a cluster of two, a partition between the nodes causes a takeover, and a delay of one link can. The old leader does not take the log back.
- A standby without agreement waits for the lease, 1.0 to 1.8 s. Before, it read the log and took over within 200 ms.
- One delay of up to 320 ms slows a failover in the next 13 s by as much.
- A leader that reaches only the store, and whose links stay open, starts about 30 slots before it stops. The first claim is then void, and the slowest hold about 250 ms.
  In 8 of 120 simulated partitions the second was void too, and the failover took 215 to 285 ms.
- A leader that cannot receive still writes. If it wins a slot between the candidate's GET and its fence, the candidate reads that slot again: 195 ms instead of 150 in
  1 of 10 simulated seeds. The test's limit for this fault is therefore 200 ms, against 180 for a pause.
