# Random faults at the sustained national load

Target R6: scale 0.55 for 10 minutes, with a random fault every 30 s. **It is missed.** The checker passed, but from 424 s on most orders were refused, and from 500 s on most holds too.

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
Next: repeat it with the nodes' metrics, and once without faults, since scale 0.55 has run for only 300 s. It has no expected failure.

## Why the earlier, smaller runs failed writes

- **`--fault random` ignored `--fault-count`.** It always ran its faults back to back. It now spaces them, at their usual lengths.
- **Back to back, nodes restart before a checkpoint is finished.** With rolling restarts every 5 s at scale 0.07, the checkpoint was 200,000 entries old. The scenario stops the next node once the last one follows, not once it is current,
  so all three replayed the log at the store's limit of GETs, and nobody led for 4.8 s. One campaign at scale 0.15 on an idle machine failed 55,573 writes, all in one stall of 10 s
  when the leader was paused just after a rolling restart. Its logs were not kept, and 15 repeats of that pair at scale 0.07 did not show it.
- **The benchmark's proxies were the limit.** They carry every client on four threads, with two descriptors each. After a pause of the leader the process reached its 20,000 descriptors, a proxy stopped accepting for good,
  and the former leader stayed detached for 60 s. Counted random faults now use no proxies, and so omit `isolate-leader`, `cut-off-leader` and `leader-receives-nothing`.
