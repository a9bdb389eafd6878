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
