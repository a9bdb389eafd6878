# What separate machines showed

Current figures are in `docs/reference/multi-machine.md`, and those of the first two rehearsals at the end of this page. No checked run lost, duplicated or misjudged a write.

## The rehearsal of 0.3.0

Commit `616ee17e` against release `fe09d3d`, alternately on the same 64 machines, with the method of `docs/reference/multi-machine.md`.
Each build ran its own workers and checker, and both used the new emulator. No run had a violation or a failed write.

| | 0.3.0 | `fe09d3d` |
|---|---|---|
| Peak load, hold p50 / p99 | 52 / 70, 61 / 90, 50 / 66 | 59 / 83, 67 / 98, 58 / 80 |
| Ten kills: slowest hold, median / worst | 295 / 391 | 506 / 1,183 |
| Ten pauses | 207 / 254 | 763 / 817 |
| Ten shutdowns | 158 / 238 | 314 / 393 |

| Slowest hold of each fault in 0.3.0 | One bucket | Zonal buckets |
|---|---|---|
| Kill | 188, 198, 229, 322, 338, 230, 391, 282, 307, 338 | 305, 234, 273, 308, 383, 240, 285, 298, 243, 250 |
| Pause | 211, 254, 198, 233, 226, 195, 177, 220, 203, 192 | 441, 266, 207, 209, 258, 227, 221, 230, 211, 238 |
| Shutdown | 151, 210, 144, 238, 158, 126, 146, 158, 235, 186 | 180, 254, 180, 171, 208, 186, 156, 193, 150, 173 |
| Kill beside a random neighbour | 760, 1,726, 568, 403, 1,124, 1,089, 602, 1,497, 978, 666 | 200, 868, 899, 354, 1,245, 1,069, 315, 913, 733, 486 |

- **The first emulator machine was replaced.** Its host took 53% of its CPU time. On it, peak load gave 62 / 114 and 52 / 78, zonal buckets 21 / 47, and the
  release 73 / 133 and 68 / 99. Steal time is worth reading before any other figure.
- **A kill is slower than a pause here.** In the five kills whose logs were read, the followers saw the closed connection 50 to 105 ms after the leader's last
  message, and the takeover took 105 to 145 ms more. Why the close is that late was not measured.
- **Slow terms after a kill.** With one bucket, three of the four terms of one machine had a p50 of 90 to 120; in one, the leader wrote 555 slots in 3.5 s.
  The release had slow terms in the next run too. The machines' counters were sampled only afterwards, and none of the 36 terms examined after a pause or a shutdown
  had a p50 above 67. So the kill or the host can be the cause.
- **Kills beside a random neighbour cost 0.8 to 0.9 s, and the cause was not isolated.** The neighbour ran on the emulator's machine, so it competed for the store's link.
  - With one bucket its requests included increments of 499 kB rows, rejected creates and gets. Takeovers took up to 399 ms, and a term's p50 was 91 to 487.
  - With zonal buckets it sent existence checks and gets of 1,297 keys. The three terms that followed a kill of the neighbour's own node had p50 340 to 521, and the others 20 to 43.
    The delay began before that node restarted, which fits the neighbour's reconnection attempts, which have no backoff, loading the emulator's machine.
  - Next to try: the neighbour on a machine of its own, and a run without kills.
- **The leader's role is read 1.4 s before each fault,** because `slotdb status` samples for a second. An earlier driver asked 0.3 s before it. With a `status` that slow,
  its faults came late and its pauses lasted under 1.2 s.

Earlier series compared development builds of 0.3.0 with the release:

| | Development build | `fe09d3d` |
|---|---|---|
| Peak load, hold p50 / p99 | 50 / 66, 48 / 63, 49 / 65 | 57 / 80, 60 / 83, 60 / 81 |
| Kills, median / worst | 241-247 / 334 | 386 / 448 |
| Pauses | 280 / 352 | 836 / 1,054, on other machines |
| Shutdowns | 178 / 352 | 369 / 463 |
| Kills with six worker machines | 189 / 371 | 396 / 661 |
| 200,000/s from 60 machines: thousands acknowledged/s; hold p99 | 200, 199, 216; 349, 271, 2,437 | 57, 113, 108; 1,300, 2,858, 982 |
| 300,000/s from 10 machines | 300; 318 | 252; 649 |
| 400,000/s from 10 machines | 396, 394, 296; 553, 763, 6,216 | 153, 196, 186; 2,088, 1,555, 2,750 |
| 700,000/s from 10 machines | 342; 9,449 | 212; 1,804 |
| Three sites and one bucket, hold p50 / p99 | 48 / 67 | 60 / 87 |
| Sixty nodes | 74 / 133 | 82 / 146 |
| Sixty-three nodes with kills: hold p50 / p99 / max | 75 / 332 / 1,967, with 3 kills | 66 / 299 / 2,360, with 5 |

With six worker machines, pauses gave 203 / 213 and shutdowns 139 / 213. There, the median hold had its usual latency again 200 ms after each of four
outages of the store, which lasted 5 s against a request timeout of 1 s. [takeover-bytes.md](takeover-bytes.md) has the time of each step.

## Admission refused writes on a detached node (fixed)

A leader cut off from its peers only is deposed but keeps its clients, whose holds then take about
250 ms through the bucket. Admission took that for queueing and fell to its minimum of 4,096 pending
writes, about what 15,000 writes/s need at that latency. It now allows 400 ms for that path. With all
clients on the node and a 10 s partition, refusals went from 13,871 (`a8c33e9`) to 0, one run each.
The clients still do not move to a node that has a leader; that would remove the 250 ms too.

## Sixty nodes overload the store when the leader is late (see [many-nodes.md](many-nodes.md))

Each node that misses the leader writes an inbox object every 8 ms and hedges it after 100 ms. Three
nodes make 375 PUT/s that way; sixty made over 8,000 PUT and LIST requests/s. The emulator's tunnel saturated and it
ran out of its 20,000 descriptors, takeovers took 2-5 s, and so the nodes stayed on the inbox.

The first guess was that a one-core leader cannot stream the log to 59 followers. That may be the
trigger, but two cores collapsed too, and so did a healthy cluster with an 8-core leader and an 8-core
successor as soon as the leader was paused. The fallback traffic sustains the collapse.

The second guess was that the inbox PUTs are all of it. Tried: while the leader is unresponsive, an
object with fewer than 16 submissions waits 64 ms instead of 8. In one run with the paused leader the
takeover fell from 2.2 s to 1.0 s and no further takeover was seen on the 8-core nodes, but the emulator
still ran out of descriptors and the run produced no result. Its counters had 152,675 GETs of `log/`
against 21,797 inbox PUTs: each detached node also reads the window of slots itself. The change was
not kept. Next to try: only the standbys read the log during a failover, together with that pacing,
and a limit on each node's open storage connections. Real S3 has no descriptor limit like the
emulator's, but it does limit requests for each prefix.

## Direct acknowledgements are not tied to fold progress (see [overload.md](overload.md))

With 16 busy loops on 8 cores each node got half a core. 2.68 of 2.94 million acknowledged orders took
the direct path, the leader changed 44 times, and orders became visible up to 235 s late. A 60 s repeat
on a later commit and another machine held 15,030 writes/s without a leader change, but that commit
also runs the workers at a lower priority, so it does not show that the cause is gone. The same
violation appeared at 200,000 writes/s, up to 3 s. A node should stop answering `Stored` while its
oldest stored row is unfolded for long and a leader exists. This was not tried.

## Smaller findings

[failover.md](failover.md) has what became of the first two.

- A leader that loses only storage costs 1.6 s, three times a dead one, because followers accept its
  heartbeats until it reports a stall of 1 s. Orders wait as long as holds.
- After the 10 s storage outage the backlog cleared in 1.1 s, but at least one order took 14.5 s. The
  cause was not found.
- Past saturation the cluster acknowledged 76-89% of the best clean rate, and admitted writes waited
  over a second. Admission does not count slow PUTs as queueing, and here the load itself slowed them.
- A full cache disk had no effect, but the rows in use fitted in memory, so the test is weak.
- 5% packet loss caused no leader change; single writes took up to 815 ms.

## The second rehearsal

- **Clocks drift.** Three peak runs and one fault run reported 75,000 to 211,000 `order_violation`s and nothing else.
  The worker machines had been up for 70 minutes, and their clocks were 215 ms apart against a tolerance of 100 ms.
  After the clocks were set, the same four runs had none. The first runs' hold p99 was 79-82 ms.
- **`--slot-interval-ms 12` for small machines** halved the log's bytes and left the leader's machine 56% busy instead
  of 71-82%, but its slowest holds in six faults were 354-1,261 ms against 422-849 ms in the next default run. One run each.
- **Two-core leaders have little slack.** In one run, holds were already slow for 9 s under a new leader when it was
  killed, and four more takeovers began before the cluster settled. A slow machine is the likely cause; its CPU was not sampled then.
- **Past network saturation `9e4bcc4` is worse than the release (see [overload.md](overload.md#a-saturated-network-link)).** Alternating runs on the same machines, with
  one-core workers. The cause was not isolated.

  | Offered/s | Release: acknowledged/s, hold p99 | `9e4bcc4` |
  |---|---|---|
  | 60,000 | 59,999, 212 ms | 60,081, 306 ms |
  | 90,000 | 73,047, 4,081 ms | 39,959, 4,800 ms |
  | 120,000 | 102,000, 645 ms | 63,110, 4,844 ms |
  | 120,000 | 102,182, 591 ms | 57,477, 4,879 ms |

  At 120,000/s, `--repeat-bytes 262144` gave 66,774 and 76,837, and `--repeat-bytes 0` gave 85,842 and 102,350 with p99 of
  2,746 and 1,130 ms. So repeats are part of it, but not all: without them the log took 16-17 MB/s against the release's 60,
  and the tunnel was still busier (95% against 75-85%). More, smaller packets to clients or followers would fit that.

A lead that was not confirmed: under congestion a slot still repeats one batch of up to 512 KiB, and saturation makes
batches large. Rounding `CongestionControl::get_max_depth` down would stop that. A comparison on a loopback shaped to
1.4 Gbit/s finished no run within 40 s, for any build, so the change was not kept.

## The third rehearsal

- **Whether a build collapses depends on the machines.** `f8064f9` answered 118,101 of 120,000/s, and 40 minutes later 40,829 on the same
  machines. One good run says nothing about overload; a bandwidth cap reproduces it every time.
- **Sixty one-core nodes had 3,639 late rows in one run of `3dc3c82`,** at most 1,263 ms. The load's start stalled the leader, and the
  takeover took 1.2 s, during which no fold task ran. The checker allows for that only during a fault that it injected. `d955db3` also
  keeps inserts off the direct path after a node's window has fallen. Six later runs had neither such a takeover nor a late row, so they
  do not show that the change cures it. Rows acknowledged just before a slow takeover will still be late.
- **Considered and not built:** a leader that reports itself current only up to its last complete fold would turn late rows into refused
  reads. Nodes that read the bucket would bypass it, and they are the ones that answer during a takeover.

## Figures of the second rehearsal

Commit `9e4bcc4`, with the machines and the method of `docs/reference/multi-machine.md`.

### Peak load

15,000 writes/s for 45 s. No run had a violation, a refusal or a leader change. The cluster sent 242 PUTs a
second, and the leader used 1.1 to 1.3 cores.

| Seed | Hold p50 | p99 | p99.9 | max | Order p99 | max |
|---|---|---|---|---|---|---|
| 1 | 59.1 | 86.0 | 103 | 143 | 85.7 | 153 |
| 2 | 60.7 | 86.4 | 103 | 135 | 86.4 | 147 |
| 3 | 58.6 | 82.8 | 94 | 117 | 82.4 | 135 |

### Faults at peak load

Three runs of 120 to 200 s, with 23 leader changes, no violation and no unknown outcome. `--timeline` attributes
latencies to faults. A partition lasts 5 s. The worst order includes those of the faulty node's own clients.

| Fault | Count | Worst hold | Worst order |
|---|---|---|---|
| The leader is killed | 2 | 402-444 | 209-445 |
| The leader is paused for 5 s | 1 | 569 | 320 |
| The leader's clock is set 2 s back or ahead, then it is paused for 8 s | 2 | 586-1,307 | 353-834 |
| The leader is partitioned, then loses power | 1 | 515 | 431 |
| The leader's machine is destroyed | 1 | 595 | 499 |
| An empty machine replaces it; its node follows 1.4 s after it is started | 1 | 189 | 197 |
| The leader is partitioned both ways | 1 | 587 | 415 |
| A follower is partitioned both ways | 2 | 284-286 | 289-294 |
| Packets from the leader are lost | 3 | 553-653 | 338-426 |
| Packets to the leader are lost | 3 | 651-818 | 340-613 |
| The leader is partitioned from the other nodes only | 3 | 623-902 | 317-418 |
| The leader is partitioned from storage only | 3 | 653-767 | 658-719 |
| All nodes are partitioned from storage for 10 s; 16,082 writes are refused | 1 | 10,461 | 10,459 |
| All nodes are killed and restart after 0.1 s | 1 | 2,043 | 2,040 |
| 1% of the packets from each node are lost for 10 s | 1 | 210 | 290 |
| 5% of them are lost for 10 s | 1 | 802 | 809 |
| The disk of every `--cache-directory` is full; the data fits in memory | 1 | 147 | 151 |
| All nodes restart in turn, with those disks still full | 1 | 509 | 526 |

Only the storage outage refused writes. After the slower of the two pauses under skew, holds took up to 444 ms
until the next change of leader, 15 s later.

### Higher load

12 s for each run, with a request timeout of 5 s. The workers have two-core machines in one run of each rate
except 90,000, and one-core machines in the others.

| Offered/s | Runs | Acknowledged/s | Hold p50 | p99 | Leader changes | `late_visibility` violations |
|---|---|---|---|---|---|---|
| 60,000 | 2 | 60,081-60,101 | 90-99 | 152-306 | 0 | 0 |
| 90,000 | 1 | 39,959 | 1,497 | 4,800 | 1 | 603 |
| 120,000 | 3 | 57,477-73,693 | 1,082-1,887 | 4,505-4,879 | 0-1 | 0, 0 and 6,881 |
| 180,000 | 1 | 77,557 | 1,319 | 4,804 | 0 | 0 |
| 240,000 | 1 | 3,070 | 3,442 | 4,977 | 1 | 474 |
| 300,000 | 1 | 56,598 | 2,612 | 4,942 | 0 | 0 |

The network of the leader's machine saturates first: its single-threaded tunnel processes use 75-99% of a core each,
while the sequencing thread uses at most 80%. **Past that point the cluster does not level off.** Admitted writes wait
for seconds, many end as unknown, and a takeover makes direct rows visible late. No run had another kind of violation.

### A node on every worker machine

Sixty nodes share the machines of the 400 workers, each of which connects to a random node.
[protocol.md](../docs/design/leadership.md#large-clusters) describes how the nodes relay the log.

| Cores a machine | Writes/s | Faults | Hold p50 / p99 | Worst hold of each fault | Result |
|---|---|---|---|---|---|
| 2 | 15,000 | None, 45 s | 76 / 172 | | No leader change, no violation |
| 2 | 15,000 | 3 kills and 3 pauses of the leader, 90 s | 70 / 453 | Kills 422-631, pauses 835-849 | One takeover for each fault, no violation |
| 2 | 15,000 | The same, with `--slot-interval-ms 12` | 82 / 576 | Kills 354-1,261, pauses 680-1,207 | One takeover for each fault, no violation |
| 2 | 15,000 | The same, with default settings | 85 / 4,266 | Kills 1,220-7,375, pauses 565-1,591 | Slow for 20 s around one kill, with 4 further takeovers; 8 `late_visibility` violations |
| 1 | 3,000 | A kill and a pause, 45 s | 119 / 1,228 | 2,002 and 1,532 | 3 leader changes, no violation |
| 1 | 15,000 | None, 20 s | | | **Collapses**: repeated takeovers. The history could not be checked |

At peak load on two cores, the leader's machine is 71-82% busy, a relay's 51-64% and another follower's 30-34%. The
node is about 40% of that, and the tunnel most of the rest. On this network, give each machine at least two cores, or
run three nodes on machines of their own.

In the clean runs with faults, the busiest second had 287 inbox PUTs and 1,396 GETs of slots. About 500 of those GETs
are the checker's. Reads of checkpoint tables grow with the number of nodes, and reached 175 MB/s for a second.

### Leader stability

`slotdb bench onsale --duration 600` at 15,000 writes/s, with all processes on one 8-core machine. Busy loops leave no
idle CPU. No run had a violation.

| Condition | Acknowledged/s | Leader changes | Hold p50 / p99 / max |
|---|---|---|---|
| `--storage-profile degraded` | 15,007 | 0 | 43 / 311 / 632 |
| 8 busy loops | 15,006 | 0 | 81 / 201 / 1,040 |
| 16 busy loops, and workers at the nodes' priority | 13,415; the rest is refused | 1 | 496 / 3,491 / 8,937 |

## Figures of the first rehearsal

The machines and the method were those of `docs/reference/multi-machine.md`.

### Peak load

15,000 writes/s for 45 s, commit `a8c33e9`. No run had a violation, a refusal or a leader change.
The cluster sent 247 PUT and LIST requests/s, and the leader used about one core.

| Seed | Hold p50 | p99 | p99.9 | max | Order p99 | max |
|---|---|---|---|---|---|---|
| 1 | 55.5 | 78.2 | 133 | 159 | 78.1 | 168 |
| 2 | 55.3 | 77.3 | 113 | 131 | 77.3 | 131 |
| 3 | 55.3 | 77.7 | 86 | 98 | 77.6 | 106 |

### Faults at peak load

Two runs of 218 s and 175 s, commit `a8c33e9`, with 19 leader changes, no violation and no unknown
outcome. `--timeline` attributes latencies to faults. The visibility limit was 12 s in the run with
the partitions and 2 s in the other; the slowest order was visible after 1.1 s. A partition lasts 5 s.

| Fault | Count | Worst hold | Worst order | Refused |
|---|---|---|---|---|
| The leader is partitioned, then loses power | 1 | 478 | 275 | 0 |
| The leader's machine is destroyed | 1 | 457 | 282 | 0 |
| An empty machine replaces it; its node follows after 0.6 s | 1 | 113 | 129 | 0 |
| The leader's clock is set 2 s back or ahead, then it is paused for 8 s | 2 | 466-555 | 263-336 | 0 |
| The leader is partitioned both ways | 3 | 511-563 | 292-307 | 0 |
| Packets from the leader are lost | 3 | 498-591 | 304-327 | 0 |
| Packets to the leader are lost | 3 | 535-558 | 274-293 | 0 |
| The leader is partitioned from the other nodes only | 3 | 502-963 | 212-229 | 0-702 |
| The leader is partitioned from storage only | 2 | 1,576 | 1,524-1,578 | 0 |
| A follower is partitioned from storage only | 1 | 92 | 92 | 0 |
| All nodes are partitioned from storage for 10 s | 1 | 10,161 | 14,527 | 39,677 |
| 1% of the packets from each node are lost for 10 s | 1 | 172 | 222 | 0 |
| 5% of them are lost for 10 s | 1 | 767 | 815 | 0 |
| The disk of every `--cache-directory` is full; the data fits in memory | 1 | 97 | 97 | 0 |
| All nodes restart in turn, with those disks still full | 1 | 286 | 151 | 0 |

Clients stay on a node that has lost only its peers, and their holds take about 250 ms through the
bucket. With every client on that node for 10 s, commit `9e5eff6` refuses none; its worst hold is 1,203 ms.

### Higher load

12 s for each rate, with a request timeout of 5 s, on `a45169a` plus the change of `9e5eff6`. The last
two rows have two-core worker machines.

| Offered/s | Acknowledged/s | Hold p50 | p99 | Leader changes | Violations |
|---|---|---|---|---|---|
| 60,000 | 60,010 | 70 | 94 | 0 | 0 |
| 120,000 | 119,978 | 88 | 119 | 0 | 0 |
| 200,000 | 90,787 | 1,158 | 4,784 | 2 | 67,792 `late_visibility`, up to 3.0 s |
| 300,000 | 106,705 | 1,324 | 4,340 | 0 | 0 |

The network of the nodes' machines saturates first: their single-threaded tunnel processes use 81-99%
of a core, while the leader's sequencing thread uses at most 83% and the emulator's machine is 70% idle.
Some log PUTs then time out after 3 s, and about 3% of the admitted writes end as unknown. Orders
acknowledged on the direct path can take over 1 s to become visible in that state.

### A node on every worker machine

Workers connect to the node on their own machine. The build is that of the previous section.

| Nodes | Writes/s | Result |
|---|---|---|
| 60 on one core each, and 3 on 8 cores, one of which leads | 15,000 | Hold p50 53, p99 77, no violation; the leader uses 0.8 cores |
| 60 on one core each | 1,500 | Hold p50 89, p99 181, no violation |
| 60 on one or on two cores each | 15,000 | **Collapses**: repeated takeovers and over 8,000 PUT and LIST requests/s. The history could not be checked |
| As in the first row, with the leader paused for 5 s | 15,000 | **Collapses**: takeovers of 2-5 s. The history could not be checked |

Do not run a node on each of 60 machines at this load. Every node that misses the leader reads the log
and writes the inbox itself, and together they overload the emulator, which delays the takeover.

### Leader stability

`slotdb bench onsale --duration 600`, with all processes on one 8-core machine. Busy loops leave no idle CPU.

| Condition | Commit | Writes/s | Leader changes | Hold p50 / p99 / max | Violations |
|---|---|---|---|---|---|
| `--storage-profile degraded` | `a8c33e9` | 15,000 | 0 | 50 / 298 / 438 | 0 |
| 8 busy loops | `a45169a` plus `9e5eff6` | 15,000 | 0 | 66 / 115 / 696 | 0 |
| 16 busy loops | The same | 3,000 | 0 | 63 / 109 / 708 | 0 |
| 16 busy loops, workers at the nodes' priority | `a8c33e9` | 5,241 of 15,000 | 44 | 18,763 / 29,804 / 30,081 | 7 million `late_visibility`, up to 235 s |

## The manual's page for 0.3.0

| Writes/s | Store | Hold p50 / p99 of each run |
|---|---|---|
| 15,000, the peak load | One bucket | 52 / 70, 61 / 90, 50 / 66 |
| 15,000 | Zonal buckets | 21 / 36, 21 / 39, 18 / 29 |
| 200,000, all acknowledged | One bucket | 99 / 172, 102 / 158, 102 / 154 |

To size a link, count for each write of 310 bytes:

| Node | Receives | Sends |
|---|---|---|
| The leader | 310 bytes | 155 for each follower, 150 for the store, and 45 for each of its own clients' writes. Repeats fill up to 150 MB/s to the store while the link has room |
| A follower | 155, and 310 for each of its own clients' writes | 350 for each of those, and 150 while it writes checkpoints |

At 400,000 writes/s the leader received 125 MB/s and sent 193, in 15,000 packets a second each way. The [journal](network-roofline.md) has the measurements.
