# The baseline

Commit `6f86c39`, tagged `baseline`, is the first that runs the whole on-sale. It uses plain group
commit: one slot in flight. Later versions are measured against it.

`slotdb bench onsale`: 400 worker processes, 3 nodes, 15,000 writes/s for 60 s on `brief`. One run
each, on a 32-core machine that was also compiling (load average about 110), so these are somewhat
slow. `docs/reference/performance.md` has the same commit on a quiet machine. No run had a violation.

| Run | Acknowledged/s | Hold p50 / p99 / max (ms) | Order p50 / p99 (ms) | PUT and LIST/s |
|---|---|---|---|---|
| `--route log` | 15,013 | 95.5 / 155.9 / 185 | 95.6 / 156.1 | 21 |
| `--route direct` | 15,014 | 100.7 / 163.2 / 202 | 61.9 / 88.4 | 388 |
| `--fault kill-leader` | 15,020 | 97.2 / 164.2 / 334 | 97.0 / 162.3 | 22 |

## Racing for slots against sharing them

`slotdb bench race`: 400 processes, each with one write in flight.

| Design | Commits/s | PUT and LIST/s | Note |
|---|---|---|---|
| Each process races for the next slot | 72 | 8,220 | p50 3.4 s |
| Embedded nodes elect a leader from a cold start | 1,839 | 14 | First acknowledgement after 1.4 s |
