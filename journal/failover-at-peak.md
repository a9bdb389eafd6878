# Failovers and changes of members under the national load

**Problem.** The slowest hold must stay within 200 ms when a node is killed, 250 ms when it pauses and 120 ms when it is drained, and a cluster must grow and shrink while it sells.

All runs are `bench onsale --preset national --scale 0.2` on 24 cores of a machine with other work, so each figure is an upper bound. Times are in ms; a list has one value for each fault of one run. No run had a violation.

## Before the changes

| Fault | Slowest hold | Target |
|---|---|---|
| `kill-leader` | 201, 214, 267 | 200 |
| `pause-leader` | 163, 166, 179 | 250 |
| `pause-follower` | 144, 152, 209 | 250 |
| `drain-leader` | 138, 148, 213 | 120 |
| `partial-store-failure`, seeds 1 to 3 | 59, 93; 106, 62; 49, 58. No request failed | 400 |
| `storage-outage` of 10 s | Usual latency 2.3 s after its end | 5 s |
| `kill-all` | Usual latency 3.2 s after the kill; 5,259 reads failed | 5 s |

## Where the time goes

| Step | Paused leader | Killed leader |
|---|---|---|
| Age of the oldest hold in flight, about one commit | 30 | 30 |
| Silence until the takeover | 58 to 61 | 57 to 59 |
| The last fence | 62 to 89 | 93 to 114 |
| The floor's GET after it | 12 to 15 | 15 to 21 |

The guess was that a kill is seen at once, by its closed sockets. It was not in any of the three: the standby's timeout came first, probably because the kernel frees a process's memory before it closes its files.
The clients then reconnect during the fences, which is the likely reason that those are slower than after a pause. A drain has the same fences, so about 100 ms is its floor on this store.

| Idea | Why it was not built |
|---|---|
| A second process that shares the address space, so that the sockets close first | It needs a raw `clone`, and does nothing for a machine that fails |
| Hedging a fence after 1.5 medians instead of about 2.5 | By calculation 15 ms on `s3` and nothing on `brief`, and more hedges [have overloaded a queue](bugs/takeover-collapses-behind-request-limit.md) |
| Reading the floor beside the fences | It must follow them: a fence could land in a slot that was collected |

## Changes

| Change | How the problem showed |
|---|---|
| A drained node tells its clients to leave in groups of 32, and none during the takeover | All of them reconnected during the successor's fences |
| A client of several advertised addresses follows advice to learned nodes | Added nodes got no client, and the clients of three drained nodes had nowhere to go. A client of one address stays, since `status` and `drain` mean that node |
| A node that is still replaying advises `Leave` | A leaving client accepts any node that does not |
| After a restart of all nodes, the others leave the former leader a store timeout | It took over without the lease 18 ms before the lease's winner, who deposed it. That cost 0.4 s |
| An outage of every route ends a detour | At the end of the outage the leader seemed degraded beside a peer's old samples, and handed over |
| The checkpoint and the lease are read beside the start-up probe | They followed it |

## After the changes

One run each, so differences under about 40 ms are noise. No change was timed by itself.

| Fault | Slowest hold | Remark |
|---|---|---|
| `drain-leader` | 152, 165, 98 | A second run before the changes had 171, 111, 142. The groups show no clear gain at this scale |
| `kill-leader` | 173, 192, 245 | Nothing on this path has changed |
| `replace-nodes`, 3 to 9 to 6 nodes | 300, and no failed request | The target is 200. The handover's fences took 138 ms, beside a GET that the store throttled. At scale 0.05 with a debug build: 164 |
| `kill-all` | Usual latency 3.2 s after the kill; 7,690 reads failed | One takeover instead of two, and writes resumed 1.3 s after the start instead of 1.7. All three nodes replay the same slots, which takes 1.1 s at the bucket's limit of GETs |
| `pause-leader` at the brief's load on `brief` | 199, 180, 188, 184, 183, 170 | The bound of the median is 180. Silence 57, fences 84, the floor 18, and 25 for the hold's age |

## A late zonal bucket

The report was a takeover that did not end beside a zonal bucket that answered 2 s late. In the simulation it takes 0.16 to 0.22 s with today's quorum, and 2.1 to 2.2 s with the quorum of two of release 0.3.0. `takeover_does_not_wait_for_a_zonal_bucket_that_answers_late` covers real processes.

## The profile `slow`

Five audits at a time shared four cores with compilers, so the nodes' tolerances reached 0.4 to 1 s. Of 11 runs, 4 stalled for 6.5 to 9.8 s. Each had a restart or a loss of all nodes, then 1.4 to 8 s of the lease rule, and then a takeover of 1.1 to 2.5 s.

| Seeds | Seen in the logs | Change |
|---|---|---|
| 95006, 95009 | The new leader was drained, and handed over 20 ms after its takeover at most | It first leads for a store timeout |
| 95016 | The lease's winner was deposed as blocked after 90 ms. It had no member yet, and probably counted its throttled PUTs of the abort list | A throttled PUT is no failure, and a candidate is not blocked in its first store timeout |
| 95006, 95016 | The lease rule took 7 and 8 s. The cause is a guess: with under ten samples, the slowest GET sets the timeouts | That estimate is at most four medians |

With those changes, a debug build and a load average of 90 to 220, 5 of the seeds 95000 to 95019 stalled for 6.1 to 8.3 s. The four seeds above passed, but the faults' timing differs between runs, so no gain is shown. The limit of 6 s is still not met.
