# What the fixes of 0.6.0 cost

**Question.** The fixes add a clock report to reads, a check of the mirror's bucket, and an own planner and memory count to SQL. Did they slow the main job or the reports?

**Method.** Release builds with default settings on an otherwise idle virtual machine with 32 AMD EPYC cores. `a85dfd4a` and the new code alternated, three runs each. A cell is the median and the range, in ms.
The changes were timed only together. The fixes of leadership, discovery and the cache's disk came after `b62fbd8d`, and are not timed.

## The on-sale

`slotdb bench onsale` for 15 s, and for 34 s with `--fault kill-leader --fault-count 17`. No run had a failed request or a violation.

| | `a85dfd4a` | `b62fbd8d` |
|---|---|---|
| `brief`: hold p50 | 40.8 (40.7-41.0) | 40.9 (40.8-41.0) |
| `brief`: hold p99 | 53.6 (53.1-53.9) | 53.6 (53.0-54.1) |
| `--preset national --scale 0.4`: hold p50 | 32.4 (31.6-32.8) | 32.3 (31.5-33.3) |
| Hold p99 | 42.6 (41.7-43.1) | 42.0 (40.5-46.0) |
| Read p99 | 3.4 (2.6-3.9) | 3.4 (2.6-5.2) |
| Cores of the nodes | 11.3 (10.6-11.3) | 11.2 (10.8-11.2) |
| Largest node, MiB | 2,355 (2,328-2,389) | 2,363 (2,309-2,382) |
| Kills on `brief`: the median of each kill's slowest hold | 148 (145-149) | 151 (151-153) |

The other costs are in each bug's note: [a connection's first read](bugs/hidden-pause-serves-stale-reads.md), [a promotion](fence-old-primary.md), [a lost segment](lost-values.md) and [a backlog](bugs/start-after-backlog-exceeds-memory.md).

## SQL reports

`sql/harness/benchmark.py` on 2 million orders, with all servers on four cores. The results equalled PostgreSQL's.

| Report | `a85dfd4a` | PostgreSQL beside it | `05c5b513` | PostgreSQL beside it |
|---|---|---|---|---|
| Count | 24 (23-25) | 45 (40-45) | 35 (24-50) | 67 (36-67) |
| Search | 55 (49-56) | 124 (113-141) | 77 (60-99) | 181 (122-208) |
| Indexed sum | 61 (55-66) | 69 (68-76) | 81 (58-94) | 92 (75-122) |
| Revenue | 706 (674-745) | 2,313 (2,040-2,375) | 1,004 (772-1,149) | 3,090 (2,610-3,833) |
| Join | 984 (957-991) | 3,566 (3,423-3,918) | 1,037 (1,027-1,180) | 3,842 (3,500-4,269) |

This is inconclusive: the unchanged PostgreSQL was as much slower in two of the new code's runs, which suggests that the host withheld CPU time.
