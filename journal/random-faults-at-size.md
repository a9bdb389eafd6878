# Random faults at the sustained national load

Target R6: scale 0.55 for 10 minutes, with a random fault every 30 s. **It is missed.** In the one complete run the checker passed, but from 424 s on most orders were refused, and from 500 s on most holds too.
[A repeat](#a-repeat-had-no-lasting-refusals) of its first 530 s did not show that, and the cause is unknown.

`slotdb bench onsale --preset national --scale 0.55 --duration 600 --fault random --fault-count 20`, once, with the changes up to `28dedf09` on an earlier base, without link-time optimization.
The machine had 32 cores, and used at most 83 GiB. The run took 796 s with the checker. It answered 39,700 of 52,100 writes/s, refused 7,024,770, and left 409,772 unknown; 343,832 reads failed.
The nodes' largest sizes were 4,602, 5,192 and 5,269 MiB. Holds took 38 / 49 ms before the first fault, and those that were answered took 56 / 114 at the end.

| At, s | Fault | Failed writes until the next | Slowest hold, ms |
|---|---|---|---|
| 20 | `storage-outage`, as long as the request timeout | 194,955 | 10,271 |
| 48; 79; 108 | `kill-after-commit`; `drain-leader`; `stop-leader` | 0 | 634; 237; 828 |
| 137 | `rolling-restart` | 1,763 | 3,532 |
| 168 | `isolate-follower` | 0 | 415 |
| 200 | `pause-follower` | 978 | 521 |
| 229 | `kill-all`, which took 11.7 s until a leader had its followers | 436,311 | 10,193 |
| 260; 289; 320; 350; 378 | `leader-loses-storage`; `kill-leader`; `zombie-leader`; `pause-leader`; `old-disk` | 0 | 420; 676; 571; 1,117; 1,768 |
| 407 | `kill-follower`; the refusals start 17 s later | 360,731 | 2,939 |
| 439; 468 | `storage-errors`; `leader-loses-storage` | 849,977; 673,396 | 851; 552 |
| 499; 528; 557; 588 | `pause-leader`; `old-disk`; `drain-leader`; `kill-follower` | 1,370,033; 1,345,390; 1,450,404; 750,604 | 3,748; 1,797; 5,113; 8,985 |

## The lasting refusals are not traced

They rose to the whole rate of orders, while holds stayed near 100 ms, ended for 5 s at 467 s, and later included holds. That is the order in which the limit of state that waits for a checkpoint refuses writes.
The guess is that a large merge outlasts the time between two faults, so that checkpoints wait at 64 runs. The run recorded neither the causes of refusals nor the number of runs.

## A repeat had no lasting refusals

The same command and seed at `3b654f34`, with a few added log lines, on a machine of the same size. It was stopped after 530 s and 18 faults, so it has no checker result and no totals.
`slotdb status --json` measured one second of every ten; the sample at 50 s timed out. The faults' times were those above, to the second.

| Samples, s | Leader's state, MiB | Leader's unflushed segments, MiB | Entries after its checkpoint, thousands | Most jobs on a follower | Refusals/s | Load average |
|---|---|---|---|---|---|---|
| 10 to 230 | 222-587 | 427-976 | 263-760 | 7 | 0 | 26, rising to 163 |
| 240 to 270, after `kill-all` | 281-736 | 562-1,052 | 409-809 | 8 | 34,032, falling to 420 | 157-196 |
| 280 to 410 | 241-637 | 487-1,197 | 317-729 | 10 | 0 | 186-208 |
| 420, after `kill-follower` | 757 | 1,423 | 983 | 1 | 0 | 192 |
| 430 to 530 | 333-550 | 637-1,068 | 385-711 | 8 | 0 | 190-214 |

- **The nearest approach to a limit was at 420 s,** where the first run began to refuse. The checkpoint was about 19 s of writes old, the segments had 70% of their limit of 2 GiB, and each follower ran only one job. Ten seconds later that was over.
  The segments grow about twice as fast as the state, so at this load their limit is the first that a stalled checkpoint reaches, after about 27 s. That would refuse orders before holds.
- **The machine was nearly full:** 28.8 of 32 cores on average, and 90 GiB at the end. Merges run at a lower priority, so their duration depends on the rest, and may differ between two runs.
- **The number of runs, the merges and the duty were logged, but lost.** A line in `move_duty` repeats on every poll while no follower can take the duty. It did so during the store's outage, and filled the part of the record that was kept.

So the guess is neither confirmed nor refuted. `known_issue_runs_stay_below_the_limit_if_the_writer_changes_during_each_step` shows only that its mechanism exists: steps that outlast their writer take the tree to 64 runs.

Next: repeat the run several times, and once without faults. Log the number of runs in `start_compactions`, and the duration of the wait in `write_tree`; no metric has either.
If checkpoints do wait there, the smallest candidate is a lower `step_bytes`. A step has 8 GiB, and a new checkpointer repeats it from its start. That was not tried, and each further step rewrites the tables that cross its end.

## Why the earlier, smaller runs failed writes

- **`--fault random` ignored `--fault-count`.** It always ran its faults back to back. It now spaces them, at their usual lengths.
- **Back to back, nodes restart before a checkpoint is finished.** With rolling restarts every 5 s at scale 0.07, the checkpoint was 200,000 entries old. The scenario stops the next node once the last one follows, not once it is current,
  so all three replayed the log at the store's limit of GETs, and nobody led for 4.8 s. One campaign at scale 0.15 on an idle machine failed 55,573 writes, all in one stall of 10 s
  when the leader was paused just after a rolling restart. Its logs were not kept, and 15 repeats of that pair at scale 0.07 did not show it.
- **The benchmark's proxies were the limit.** They carry every client on four threads, with two descriptors each. After a pause of the leader the process reached its 20,000 descriptors, a proxy stopped accepting for good,
  and the former leader stayed detached for 60 s. Counted random faults now use no proxies, and so omit `isolate-leader`, `cut-off-leader` and `leader-receives-nothing`.
