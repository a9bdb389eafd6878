# Catching up without creating work

**Problem.** A node that was behind fetched the same bytes several times, and on a nearly full link that kept it behind (known bugs 4.1, 4.2 and 4.8).

## Where the bytes went

Three nodes, each behind a link of 100 Mbit/s (12.5 MB/s), carry 15,000 writes/s from 4,000 connections. All are killed, and start 5 s later. The log has about 2.3 MB/s, so the leader's link is two thirds full before any repeat.
The figures are MB in the time after the restart, from the emulator's counters. Each row is one run on 4 to 9 cores of a machine with a load average of 25 to 140, so only large differences count.

| Variant | Seconds | GETs of slots | Inbox PUTs / GETs | Commits | Last sample over 5 s stale |
|---|---|---|---|---|---|
| Limit: one replay, with its repeats | | About 35 | 0 | | About 4 s |
| Before | 46 | 300 | 20 / 103 | 586,000 | At 26 s |
| 1. One source, and the holder streams its replay. The cluster was overloaded before the kill | 37 | 315 | 32 / 50 | 248,000 | Still at the end |
| 2. Also a window of 500 ms, and the corrected link delay | 36 | 230 | 37 / 131 | 362,000 | At 21 s |
| 3. Also no round or inbox object while a link is open, as a switch | 37 | 38; 136 without advice to leave | 0 | 386,000; 472,000 | At 16 s; at the end |
| 3 without the holder's stream | 37 | 417 | 0 | 385,000 | At about 23 s |
| 3 without the window | 38 | 244 | 0 | 442,000 | At 32 s |
| As committed, two runs | 37 | 36, 49 | 0 | 512,000, 530,000 | At 7 and about 16 s |
| With the [write windows](admission.md), two runs | 30 | 33, 58 | 0 | 441,000, 401,000 | At 5 s |

The links were busy, not the cores. The work that was done twice:

| Work | Change |
|---|---|
| A follower that was behind read slots beside its stream, from its checkpoint's resume slot | It reads only a gap, or after its stream has stopped. Some streamed batches carry the sender's cursor of that time |
| Every node replayed the log | The lease's holder streams its replay to the nodes that ping it, with existing messages |
| A node that was over 4 s stale scanned the log for each repeated rejection, to exclude a purge: up to 27 MB/s | It answers once it is current, unless the leader is unreachable |
| Pending writes went to the inbox during the replay, and on a link that they had filled themselves. The leader's hedges read them five times | Neither counts as an unreachable leader; a loaded node bypasses its link after about 8 s instead of 2 |
| A new leader saw no link delay while its followers lacked its first commit, and sent 9 to 15 MB/s of repeats | That commit's age counts. The first repeat budget is at most that of a PUT of 60 ms |
| The first leader after a restart was deposed for its backlog | It gets the allowance of a failover |

**Wrong guesses.** Variant 1 alone was worse than no change: the heartbeat waited behind megabytes of stream, so the followers took themselves for cut off and sent all clients to the leader.
The GETs of variant 3 were not the follower's rounds at all; logging each round showed that, and led to the scans for verdicts. An earlier experiment that blocked the rounds had left those scans and the inbox.
The window is in log time because a limit in bytes would either hold back a fast log or queue seconds on a slow link. Its cost: pings that wait over 1 s behind forwarded writes slow the stream.

**Result.** The reproduction of 4.1 passed six of six runs, with 11,700 to 15,900 writes/s from 25 to 60 s after a restart. From 5 to 25 s it answers 5,700 to 15,500. Without the write windows it passed two of two, with as little as 1,800 in that time.
Six nodes that start together commit after 3.0 s and 12,457 GETs, and one alone after 2.8 s and 11,383.

## Faults at peak

`bench onsale --preset national --scale 0.4` on an idle machine of 32 cores, without LTO, old and new in turn. The new build also has that day's changes of admission, reads and checkpoints, so the gains are not this change's alone. No run had a violation.

| All nodes are killed | Before | After | Target |
|---|---|---|---|
| 3 nodes, two runs: usual latency after | 7.8, 8.3 s | 3.2, 3.4 s | 4 s |
| Longest time without a verdict | 2.9, 2.8 s | 2.1, 2.1 s | |
| Refused writes; failed reads | 440, 2,325; 53,390, 55,044 | 0; 0 | 0 |
| Throttled requests | 17,624, 14,653 | 3,826, 2,623 | |
| 12 nodes, one run | No verdict for 14 s; 39,309 refused, 213,237 unknown | **No result:** it had not ended after about 80 s, and the cause is unknown | 4 s |

On 9 busy cores, 12 nodes had a leader about 2 s after their start in each of three runs. At scale 0.15 the usual latency returned after 5.6 and 6.1 s, and 145 and 74 writes were refused.
In one of those two, the benchmark's recovery and check after the load took 75 s instead of 16. That was not traced, and may be what the run above was waiting for.
One replay takes 1.4 s, at the bucket's limit of GETs, because it reads every slot although each batch is in about ten. Skipping slots would change the rule for the resume slot, and needs a model check.

| The leader is killed every 5 s: 15 faults, in ms, as median / worst | Before | After | Limit |
|---|---|---|---|
| Slowest hold | 503 / 773 | 398 / 698 | About 200 |
| Of the first fault in each run | 386 to 490 | 229 to 278 | |
| Silence until the takeover | 178 / 397 | 127 / 305 | 54 |
| Takeover | 92 / 135 | 83 / 143 | One slowest PUT and a GET, about 80 |

**The target of 200 / 300 is missed.** The follower that restarted 3 s earlier has a timeout of 107 to 305 ms, against 53 to 121 at the standby, and the standby needs its pre-vote.
A [pre-vote that ignores the voter's own stalls](bugs/restarted-follower-votes-late.md) came later, and was not measured at peak. Beyond silence and takeover, the slowest hold has 100 to 140 ms in a first fault and up to 450 in later ones, which were not traced.

## Left

- Nodes that start without the lease's holder know no other address, and each replays.
- The GETs of inbox objects are still hedged without regard to their size, and a reader has up to 256 GETs in flight on any link.
- Reads of tables that were only cancelled count as a silence, so a node may report a lost store at a failover. That was seen once.
- The stalls on the profile `slow` were not measured again.
