# When an acknowledged direct insert may lose its key

## Problem

Three results were wrong with default settings:

1. A node acknowledged an insert from state up to 800 ms old, although the key's other row had been committed and reported.
2. After a restart, the new leader decided a `create` before it had read the inbox, and displaced an insert acknowledged 5 s earlier.
3. A strong read merged in the reader's unfolded row, which could then lose.

With the new oracle checks, the old code failed 43 of 100 random seeds: 42 for the third result, 1 for a loss without a race.

## Definition

The ideal is that the two requests overlapped in time. One half is exact: nothing that was reported before the insert started can beat it.
The other half has a window. A node acknowledges without the leader, so the leader could exclude every earlier acknowledgement only by listing
the inbox after each write's arrival, which adds a LIST and a GET to every order. The window is 1 s, the bound that folds already have.

## Options

| Option | Result |
|---|---|
| Acknowledge only once the leader has sequenced the insert | Not built. No acknowledgement is left in a failover, which is the path's purpose |
| Search the inbox only at a takeover | Not built. It misses a leader that resumes after a pause, or whose LISTs fail. One rule on the search's age covers all three |
| The follower's ordinary rounds as the barrier | Built and dropped. They delayed the standby's own round (a simulated failover of 505 ms against a limit of 500), 60 nodes made 1,441 slot GETs against 829 for 6, and a candidate has no rounds |
| A probe on a copy of the log tail, on any current standby | 750 GETs against 411. Spacing probes by 100 ms did not help (746 against 415): the guess was wrong, the extra probes came from nodes that the candidate had just ranked |
| The same, only on nodes that were standbys before the failure | Chosen: 467 against 415 |
| Stop all direct tables while an inbox object is damaged | Rejected: one flipped bit would stop every order. Aborts and direct acknowledgements do stop |

Two details came from reading the queue. An inbox insert that steps aside for a load could be overtaken, so it reserves its key.
And after a restart the later write is itself often queued in the inbox, so a search's results are sorted: inserts first, oldest first.

## An insert's own fold cancelled its acknowledgement

With log PUTs held, an API test sometimes got no acknowledgement: 1 of 240 runs on 32 cores, 39 of 500 with 24 at once on 4 cores. In all 39, the
barrier's uncommitted head was the insert's own position. The PUT had landed, and its fold was in a started slot, before the paced barrier request.

| Option | Result |
|---|---|
| Start the PUT after the barrier request | Not tried: it adds a LIST to the latency of an isolated insert |
| Retry such an insert with a log probe | Not tried: it also acknowledges inserts that are about to lose |
| Send the fold request after the barrier has arrived | Chosen: 0 of 600 runs on 4 cores |

The leader's own listing can still fold an object before its barrier is requested, and the barrier's filter has false positives. Such an insert waits for its verdict.

The test of the one-second fold had its row folded before the kill in 10 of 50 seeds. Each seed now inserts until one is unfolded.

## A store clock that steps back

Seed 12281 failed `DirectInsertRace`, the only failure in seeds 9000 to 14999. An insert was acknowledged at 5.7 s, the store's clock went back a day at
6.4 s, and another row with the key started at 8.1 s, still without a leader. The cause was the sort by modification time: a scripted
test of that sequence failed at its first seed.

| Option | Result |
|---|---|
| Sort by the writing node's estimate of log time | Not built. It is still a clock |
| Record in the later object that its node saw the earlier insert | Impossible while the PUT runs beside the search: the bucket then looks the same whichever insert was acknowledged |
| Mark an insert as acknowledged by a second PUT | Not built. It adds a PUT to every direct insert |
| The number in the object's name is a Lamport clock: above every number in a listing of less than 1 s before the submission | Chosen. No format changes, and it needs no GET |

A node that has not written to the inbox in the last second waits for one LIST before its PUT, and one that keeps writing lists twice a second more.
The simulation's failover limits still hold. The latency on real processes was not measured.

Since the order is now known from the listing, a search reads in that order, and the 64 MiB parts of a large one are in order too.

Reading the code showed a second way to lose, which no seed had found. A leader without a recent search held a fold request, and its search skipped
that object as already queued, so a later insert that the search did find overtook it. Such a request no longer marks its object as queued.

## Costs

- A node that stops hearing its leader acknowledges only after the 100 ms that show the silence, plus a search and a probe. If it still hears the
  leader but cannot send to it, it waits for the verdict (460 ms in one simulated run). So the test of the one-second fold now cuts both directions.
- In a failover, inserts on nodes other than the standbys wait for their verdicts, as holds do.
- A strong read that covers the client's own stored insert waits for one commit.

## Measurements

`benchmarks/run_cases.py`, the release and this change alternately, on a machine with a load average of 80 to 250 on 32 cores.
Milliseconds, in run order. No run had a violation or a failed write. Only the last run of the release was quiet.

| Case | Release | This change |
|---|---|---|
| `kill-leader`, slowest order on surviving nodes | 325, 1,001, 154 | 255, 248, 264 |
| `kill-leader`, slowest hold | 610, 1,044, 324 | 334, 319, 385 |
| `pause-leader`, slowest order on surviving nodes | 292, 287, 218 | 242, 284, 448 |
| `direct`, order p50 / p99 | 107 / 164, 89 / 136, 81 / 113 | 152 / 2,387 (the generator lagged by 2 s), 84 / 114, 98 / 141 |

The slowest order after a kill has probably grown by about 100 ms. The inferred cause is that the search and the probe run one after
the other, and only once the failure is known. Not tried: keeping a standby's search fresh at all times, for four more LISTs a second.

## The default route left the path

Route `auto` added the direct path whenever the leader seemed to have failed. So the race above was open to callers who had not chosen it:
with two clients inserting the same 300 keys across a leader's death, both inserts were accepted for 9 keys.

| Option | Result |
|---|---|
| Narrow the window | Not built. Two nodes without a leader share only the bucket, so closing it takes a listing after each PUT, and then both may lose |
| Change the clients' default to `log` | Leaves every built client exposed |
| Nodes treat `auto` as `log` | Chosen. An order now waits for the takeover, as a hold always did: [failover-gains.md](failover-gains.md) has 98-107 ms against 228-253 for a kill |

That removed the rules that guessed whether a silent leader was dead or only behind: the 266 ms verdict, the 1.25 MiB in flight, the
lowered send window, and the age limit on acknowledgements. The 400 ms verdict and the margin stay, since they were added for route `direct`
under overload. The first version of the directed test passed without the fix: it failed the leader 1 s after the start, probably while
those rules still took the first election for a backlog.
