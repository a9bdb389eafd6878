# Leaders that are slow, not dead

The rules for elections and timeouts below have been replaced; see [election-rule.md](election-rule.md).

## Problem

With 60 nodes on small machines, a slow leader was deposed, its equally slow successor was deposed in turn, and the
cluster never settled. The fixed timeouts (150 ms, at most 450 ms after frequent changes) were shorter than the delays
of a working leader, and a takeover on such a machine took 1 to 7 s.

To reproduce it on one machine, each node of `slotdb bench onsale --workers 60 --duration 20 --request-timeout-ms 5000 --
--threads 1` was put in a cgroup with a CPU quota, in periods of 20 ms, when the load began. The emulator and the workers had no limit.
A leader needs about 38% of a core for 20 nodes at 10,000 writes/s. All runs here are single runs on a shared machine.

The logs showed four ways to lose a working leader:

| Way | Cause |
|---|---|
| "The leader is silent" | Gaps between commits passed 150 ms. Heartbeats arrived, but were ignored for their 80 ms of store silence |
| The leader stepped down although nobody took over | It took the closing of its standby's link for a takeover. The link had only timed out, and the cluster then waited 5 s for the lease |
| "This node won the lease" | A slow leader stopped renewing the lease, because it counted as unresponsive |
| Three nodes won the lease within 250 ms | A lease that was just won has no followers, so it counted as that of an isolated leader, which needs no age |

## Options

| Option | Result |
|---|---|
| Longer fixed timeouts | Not tried: a paused leader must be replaced in 500 ms |
| A backoff on changes of leader alone | That was the release. It learns only from takeovers, and forgets after 20 s |
| The leader reports its own load | Not built. It needs a new message, and a starved leader's report is late too |
| A timeout in proportion to the standby's round of reading the log | Not built. A saturated leader's standby is fast |
| A margin from the delays that each node observes | Chosen. `docs/design/protocol.md` has the rule |

The standby now announces its takeover with the existing `Deposed` message, which a released leader ignores in that direction.
A stalled leader still steps down without it if all its followers have left during the stall.

## Steps

Twenty nodes at 10,000 writes/s. "Takeovers" counts the attempts during the load.

| Build | Quota | Takeovers | Acknowledged/s | `late_visibility` |
|---|---|---|---|---|
| Release | 12% | 8 | 1,408 | 56,472 |
| Release | 16% | 14 | 2,817 | 72,259 |
| The margin, the announcement and lease renewal | 12% | 6 | 759 | 26,448 |
| The same, with slower decay and limited episodes | 16% | 2 | 970 | 7,861 |
| With the send window of [overload.md](overload.md), and the direct path closed by the margin | 16% | 0 | 7,103 | 0 |
| The same | 12% | 3 and 5 | 273 and 308 | 290 and 2,156 |
| Ping round trips as delays; deferring to standbys; no serial lease wins | 12%, 14% | 1, 0 | 400, 744 | 0, 0 |
| The window shrinks for a starved leader | 13% | 0 and 0 | 4,297 and 5,780 | 0 |
| That, without the cap on the store wait | 13% | 1 | 1,155 | 1,702 |
| That, without the correction for bursts | 13% | 0 | 3,021 | 0 |

| All of it, against the release | Takeovers | Acknowledged/s | Unknown outcomes | `late_visibility` |
|---|---|---|---|---|
| 20 nodes at 14%, 10,000/s | 0 against 9 | 4,214 against 988 | 5,832 against 187,545 | 0 against 24,493 |
| 60 nodes at 25%, 15,000/s | 0 against 10 | 11,298 against 7,515 | 0 against 136,822 | 0 against 77,519 |
| 60 nodes at 14%, 15,000/s | 0 and 1, against 14 | 526 and 741, against 2,742 | About 260,000 for both | 0 against 87,699 |

In the simulation (`tests/sim/slow_nodes.rs`), five seeds of 20 s each:

| Slowness | Takeovers before | After |
|---|---|---|
| The leader's requests queue for up to 1 s, 3 nodes | 13-22 | 0 |
| The same, 20 nodes | 3-16 | 0 |
| Whoever leads pauses for up to 300 ms, 3 or 20 nodes | 3 | 0-2, all in the first 10 s |
| For up to 800 ms, 20 nodes | 10-11 | 1-3, all in the first 10 s |

## Wrong guesses

- **Detection alone would end the collapse.** It made throughput worse. Takeovers had been discarding the leader's
  queue, and without them nothing bounded it. Only the send window made a stable leader useful.
- **The send window would then be enough.** A starved leader reports its own queue as a wait for the store, which
  followers took for the base latency. It also answers in bursts, and a burst divided by 100 ms looked like a high rate.
- **The worst recent delay is a good estimate.** With the second worst and no limit on growth, two outages in a row still
  gave a margin of 3 s, and stalls of 5.7 s in [failover.md](failover.md)'s measure. An episode now counts for at most 200 ms plus
  twice the worst earlier one, and the longest stall in 600 seeds fell from 5.8 to 3.8 s.
- **The time without an answer to a lease GET shows slowness.** It mostly shows outages. Only an answered GET's latency counts.
- **Pausing all nodes alike would reproduce the duels.** The release passes that test, since a node does not count its own stalls as
  silence. The load follows the leader, so the test must too.
- **The shorter lease wait for pending writes was harmless.** A relayed follower with a margin of 0.2 s overrode standbys that
  were rightly waiting. Such nodes now wait 3 s more while anybody answers them.
- **A node without a leader's stream has no leader.** Seed 41638 of 100,000 missed its progress timeout: a cut-off node kept an old margin,
  which decayed at the slow rate and spaced its rounds 0.5 s apart. Such a node now reads without the margin, and counts the leader in the log.

## What remains

- Slowness that begins at once can cost up to three takeovers, because the margin needs two episodes.
- A leader that fails silently in a slow cluster is replaced up to 3 s later than in a prompt one.
- Sixty nodes at 14% keep their leader but answer few writes in time, fewer than the release did. Clients time out on starved
  nodes and move, and each move frees a send window and sends everything again. Holding the admission limit while nothing is answered,
  dropping its floor of 512 and slower pings did not help in two concurrent runs, which had 5 and 1 takeovers, and 174 and 2,389 late reads.
