# Checkpoints between failures, and the log's share of the store

[The manual](../docs/design/jobs.md) describes the result. Each figure is one run on 9 of 32 cores of a machine whose load average was 80 to 135, so counts are more telling than times.
Old and new did not alternate, and nothing ran at full size.

## A kill every 5 s

The national preset at scale 0.25 from 40 connections, three nodes. The leader is killed every 5 s, and restarts after 1.7 s. The *lag* is the age of the newest checkpoint's last write, over the last two thirds of a run. Before the first kill it is 3 to 6 s.

| Build | Seconds | Mean and highest lag, s | Archive uploaded, MiB |
|---|---|---|---|
| `d5c64343` | 70 | 13.3 and 24.5, rising | 2,894 |
| Oldest first, one repeat | 70 | 26.7 and 42.6, rising | 3,159 |
| Also the stop, downloads in turn, and the pace by age | 70; 55 | 19.3 and 35.6, rising; 7.7 and 11.5 | 2,155; 1,424 |
| Also the end of a passed plan | 70; 100 | 8.8 and 12.6; 18.8 and 26.8, rising | 1,575; 3,025 |
| Also followers that catch up from one stream | 100 | 9.2 and 11.7 | 3,074 |

Killing the nodes in the opposite order gave 9.5 and 13.4 with the fourth build. With `--fault random` at scale 0.2, it passed the checker after 51 faults in 90 s, and ended with a checkpoint of its last write.
Its longest time without a checkpoint was 24 s.

Each node has the duty for 5 s, from 3 s after its start, and a flush takes 2.5 to 4 s. **The wrong guess was that the order and the repeats decide this case.** In each run that kept falling behind with the new code, restarted nodes read
over 6 GB of slots, against 0.9 to 2.5 in the others, and had not caught up when they got the duty. So these changes are needed only beside a start that fits, and their single gains were not separated.

| Option | Result |
|---|---|
| Stop a former checkpointer at once | Not built. A new leader often gives the duty back, and a duty that keeps moving would cancel every checkpoint. So the delay is 1 s, and doubles |
| Cancel a late job when it is repeated | Not built. On a slow store the first attempt is the one that finishes |
| Layers and flushes of 64 MiB | Not built. It costs a further tier of merges at all times |
| No merges while flushes lag | Not built. Under a sustained load they would start only at the limit of runs, where checkpoints wait for them |

**What remains:** a merge that takes longer than a node keeps the duty is lost. If the kills last until there are 64 runs, checkpoints wait for a merge; no run was that long.

## A slow link

Each node is behind `tc tbf` with a queue of 100 ms, on the profile `s3`. A probe writes through each node 50 times a second, open loop. Times are p50 / p99 in ms.

| Link and load | Pace | Through the checkpointer | Through all nodes |
|---|---|---|---|
| 100 Mbit/s, 15,000 writes/s of 256 bytes | 64 MB/s | 101 / 1,955 | 54 / 1,524 |
| | Half of the measured link, from a window of one upload | 57 / 269 | 52 / 193 |
| 200 Mbit/s, 8,000 writes/s of 2.4 kB | 64 MB/s | 55 / 186 | 29 / 151 |
| | Half of the measured link | 49 / 124 | 30 / 119 |

The second load needs most of the link for its flushes, so the backlog's age ends the pace. `--link-mbit` serves connections in turn and has no such queue, so it hid the problem.

A pace that follows a follower's queueing delay was rejected on paper: a busy CPU raises that delay too, and would slow checkpoints when they matter most. So was probing upwards after each upload, which by calculation
fills the queue during a quarter of them. The rate expires instead. Its cost is that two slow uploads, for any reason, slow the jobs of a node without a backlog for two minutes.

## The store's write rate

`overload/segments_and_deletes_starve_log`, on a store of 1,000 writes a second. The log wants 390.

| Build | Lowest rate of slots in 20 s | Highest rate of deletes | Result |
|---|---|---|---|
| `a85dfd4a`, by its tester | 76 | | Failed 2 of 3 |
| Segments yield; one limiter for deletes, down to 550 keys/s | 257 | 708 | Passed |
| Refused segments lower that limiter too | 325; 229 | 649; 846 | Passed; failed with one leader change, whose cause was not logged |
| Down to 500 keys/s; a former collector stops at its successor's checkpoint | 354; 360 | 626; 618 | Passed twice |

Three more runs of the third build passed, but shared their cores and so made under 340 slots a second. Deletes see few of the refusals that they cause, so they climb above their minimum between two.
A pause of that climb after each refusal was not built: by calculation, garbage would then grow on the profile `degraded`.

## One budget for repeats

The router recognizes a caller's hedge of a table read as an equal request beside a late one, and charges it to its budget. A hedge of a segment has a new name, and the writer has no access to the router.
It is limited by [overtaking](bugs/segment-hedges-fill-slow-link.md) and by the 90th percentile instead, so segments can get a tenth more PUTs from the writer and another from the router.
