# Store requests through a peer instead of probes

**Problem.** A follower probed the store to decide whether a leader's failures were its own, and then took over. Each kind of request needed its own probe and rule, and each kind without one was a bug:
large responses, reads of history, compactions. Four failover tests failed on up to 1.7% of [other seeds](failover-limits.md).
Now a late or failed request is [repeated through a peer](../docs/design/store-routes.md), whose answer is used. The real request is the comparison, and the probes are deleted.

## Measurements

The brief's load with real processes and the emulator, on a machine that ran nothing else. Old and new alternated for three runs each, with four cases at a time on 8 cores each. The host took CPU time from some runs.
Each cell lists the three runs, in milliseconds of a hold.

| Case | Probes | Routes |
|---|---|---|
| A leader without the store, slowest | 593, 473, 537; one election | 301, 336, 401; no election |
| The same, p99 | 528, 358, 426 | 231, 235, 304 |
| `brief`, p99 | 69, 60, 64 | 61, 66, 63 |
| `brief`, slowest | 102, 89, 90 | 86, 192, 157; not explained |
| `degraded`, p99 | 156, 144, 160 | 158, 146, 158 |
| `slow`, p99 | 248, 237, 239 | 236, 235, 255 |
| `--fault partial-store-failure`, seeds 1 to 4 | No failed write; the slowest hold was not recorded | No failed write |

In three later runs with routes, `brief` had slowest holds of 91, 110 and 132 ms. Four partial failures with seed 2 had 79 to 85 ms in the one run that the host did not disturb.

The replaced simulation tests keep their limits.

| Test | Seeds | Longest | Limit |
|---|---|---|---|
| A candidate whose reads fail after a slow period | 2,000 | 0.32 s | 9 s |
| A leader without the tables among sporadic stalls | 2,000 | 5.6 s; p99 0.88 s | 9 s |
| A slow leader among sporadic delays | 600 | Replaced in all | 41 s |
| Overlapping faults | 1,000, from 1000 | 3.26 s | 3.5 s |
| A takeover with a random fault of one survivor | 400 | 0.74 s | 2 s |

Seed 1843 of the overlapping faults now passes, but the draws have moved and its cause, a tolerance of 2 s, is unchanged. So that test may still fail at its earlier rate.

The two new properties pass on their default seeds, but not on all others. These seeds were [traced and fixed later](bugs/stalls-of-ten-seeds.md).

| Property | Seeds | Failures |
|---|---|---|
| Every request takes under 2.5 s while one linked node is unaffected | 100 to 599; p99 0.89 s | Seeds 471 and 530 took 2.54 and 2.56 s, with half of some requests delayed by 2.5 s |
| A fault of every node deposes nobody, and repeats stay in the budget | 100 to 499, stopped unfinished after 5 minutes | Seed 115 exceeded the budget by 11 of 939 repeats. Seed 352, in which reads of half of the names fail on every node, changed the leader once, and the callers sent 188,000 requests in 30 s |

## What differs from the first design

| Change | Reason |
|---|---|
| The router repeats only reads and bulk writes. A write of the log gets one attempt, and its caller's repeat takes another route | The log protocol counts its own attempts |
| The budget is per class, and only for the router's own repeats | A caller's retry is sent anyway |
| A degraded leader hands over after 30 s of tenure at the earliest | On saturated links the leadership moved back and forth |
| A leader without a usable peer is still replaced, by a flag in its heartbeat | In seed 1501 a leader among nodes of the previous release could not list, and nothing replaced it |
| A direct insert's timeout is at most the fold's delay | 3 of 400 seeds of the deadline property took 2.5 to 2.7 s |

## Mistakes

- A peer's timeout aborted a direct upload that was still making progress.
- The retry during an outage first sent each new oldest slot again: 218 PUTs instead of 75.
- With GETs of 4 s on every route, reads were refused for good. The refusal cancelled the GET whose answer would have ended the silence, and only the probes had measured such a store. One refused read now runs on, and the silence counts from twice the latest latency.
  The simulation does not refuse reads in the driver, so only the command line's tests showed it, after the change had landed.
- Four tests of the command line expected a node to lose the store while a peer had it, or to be unready until a probe had measured it. They now fail the peer's requests too, or expect readiness. That of the purge therefore accepts either node in its error.

## The second reading

A second reader, a model, ran the rewritten tests with the peers disabled, and found three gaps. Two tests passed without routes, and now assert a won repeat or a single epoch.
The test of failing deletes no longer showed that the inbox is emptied. The known issue of a failover in which no node can list had been deleted although it remains; it is back.
With real processes it aimed hangs, errors, lost replies and delays at the leader: no request failed, the slowest write took 0.2 to 0.9 s, and a read as of a position on that node up to 1.7 s.

## Draining, and a paused leader

`drain` and `transfer-leader` use the degraded leader's handover. With 18 drains under the brief's load, the slowest hold of each took 118 to 317 ms, and 119 to 156 ms in the least disturbed run. No write failed.

A new leader's writes waited for a listing of the inbox that started after their arrival, and a paused leader's clients arrive about 105 ms into the takeover. A GET of `direct-path` beside each listing now ends that wait if the path is closed.
The median time to recover fell from 180 to 140 ms in 18 pauses each. **The slowest hold did not reach the bound of 180 ms:** 190 to 215 ms in the least disturbed run, against 216 to 242 ms in the best run before.
The host took up to 144 s of CPU time from those runs, and the candidate ran one more case beside them, so the comparison is weak.

## Not done

The overlap of the waits on the profile `slow` was not examined, and its audits were not repeated. A store with 150 requests a second was not measured without the probes.
The mirror's bucket, the start-up probe and HEAD requests take only the direct route. The router's counts are not in the metrics.
