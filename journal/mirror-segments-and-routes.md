# Segments and routes for a synchronous mirror

The [synchronous mirror](synchronous-mirror.md) had two problems under the national preset. Holds took over 300 ms at p99, against a goal of 150.
And a leader that alone lost every store stopped all answers for 2.6 to 3.2 s, while an automatic promotion starts after 3 s.

Unless stated, a figure is from `slotdb bench onsale --preset national --scale 0.3 --warmup 3 --duration 6` on an idle machine of 32 cores, with the mirror 20 ms away. A pair is p50 / p99 in ms. No run had a violation.

## Where a hold's time went

A temporary probe timed each batch from the start of its slot in the mirror to its commit there.

| The mirror's slots have | Batch, kB | Commit in the mirror | Hold |
|---|---|---|---|
| The values (one run) | 3.5 / 173 | 83 / 234 | 122 / 281 |
| References (six runs) | 3.7-3.8 / 19-27 | 55-56 / 76-88 | 88-95 / 111-136 |

Without a wait for the mirror a hold takes 30 / 39, so the commit in the mirror explains nearly all the rest. A large PUT is slow, the byte limit leaves it few copies, and every later batch waits for it.
The probe's figure for the time before the slot was invalid, probably because it compared two clocks.

## Options

| Option | Hold, three runs in turn | |
|---|---|---|
| Values inline, as before | 155 / 320, 127 / 262, 163 / 258 | |
| The writing node stores each segment in both buckets | 98 / 133, 92 / 124, 94 / 124 | Chosen |
| Also run the copy on the threads of the primary's log | 92 / 133, 89 / 119, 107 / 160 | No gain beyond the noise |
| Also start a slot every 1 ms | 90 / 125, 89 / 118, 93 / 132 | About 5 ms at most. Not kept |
| The leader copies each segment once it sees a reference | Not built: holds would wait for that PUT | |

Orders gain too, from 170-212 / 312-393 to 155-163 / 242-252. The price is a second PUT of each segment, and $0.38 to $0.43 for a million writes, against $0.23 to $0.32.
What remains is the primary's commit, the round trip, and the first of several PUTs to the mirror, in a row. Only writing both logs at once removes one of those.

The leader learns from a message which segments the mirror has, and inlines all others. So a lost message, a new leader or a change of the mode only costs time.
A flag in the name was rejected: it must be chosen before the PUT, and must also identify the mirror, which can be replaced while a segment lives.
An asynchronous mirror still gets the values inline, which saves it 500 PUTs a second.

No new model was written. The mirror's log has the primary's times and its own floor, so it is a second instance of the [model of segments](segments.md), in which an entry has either its value or a reference whose PUT has landed.
The simulation's oracle reads each copied reference from the mirror's own objects, and checks their deletion and purge. It catches the planted `FailedSegmentPutCountsAsMirrored`.

## A leader without any store

Its requests to the primary's bucket went through a follower, but those to the mirror had no routes. It waited until a read of the witness was overdue, handed over, and the successor then took the mirror's log over.
A longer delay before a promotion would have cost every real failover, so the mirror's bucket got [routes](store-routes.md). The handover remains for a node that cannot open the mirror at all.

| Fault, in mode `automatic` | Slowest hold, ms |
|---|---|
| The leader loses every store, at 3,000 writes/s on a busy machine: before; after | 1,763; 752 |
| The same under the preset, after | 535, 469, 760, with no change of leader |
| The leader pauses (one run) | 1,101 |
| The leader is killed, at 15,000 writes/s on a busy machine (one run) | 1,449 |

After a kill, the log of one node showed 0.11 s for the primary's takeover and 0.70 s for the mirror's, which reads the witness, the checkpoint and the log's end one after another. That is the next thing to shorten.

## The loss of the region

One run each, and three for the loss in mode `automatic`. The time is from the fault to the promoted database's first commit.

| Mode | `region-loss`: lost | Selling again, s | `region-cut-off`: lost | Selling again, s |
|---|---|---|---|---|
| `async` | 110 ms | 3.0 | All that the old primary went on selling, 3.2 s | 2.6 |
| `sync` | Nothing | 3.6 | Nothing | 4.4 |
| `automatic` | Nothing | 4.7, 5.0, 5.1 | Nothing | 4.9 |

Mode `sync` took 1.6 to 2.6 s before these changes, on another machine. The cause of the difference was not traced; the command reads every slot since the mirror's checkpoint, and there are now more of them.
No large database was measured.

A wrong guess: an automatic promotion that starts from the node's own cursor took 4.63 to 4.78 s, and one that reads from the checkpoint 4.67 s (one run). It was removed.

## Tests that changed

Both changes moved the seeds of the simulation, which showed two weaknesses of its scenarios.

| Weakness | Change |
|---|---|
| Only 3 of 40 seeds promoted before any revocation, and the test requires 4 | A sixth of the seeds, which had no pause, now pause the primary for 7 s |
| Clients of the sealed primary repeated their resolves without a delay during a purge of over 200 s, and reached the limit on events | Its nodes are killed once their checks have ended |
