# What the correctness fixes cost

`c140838` and `4968429` ran alternately on an otherwise idle machine: `slotdb bench onsale --duration 10 --warmup 1`, with seeds 1 to 3. Latencies are in milliseconds.

| | `c140838` | `4968429` |
|---|---|---|
| Hold p99 on `brief` | 53.0-53.5 | 53.5-54.0 |
| Hold p99 with zonal buckets | 13.1-13.2 | 13.2-13.5 |
| Slowest hold when the leader is killed, median / worst | 137 / 161 | 140 / 184 |
| Slowest hold when it pauses, median / worst | 165 / 181 | 206 / 219 |
| Direct order p50 / p99 | 80-81 / 111 | 83-85 / 114-115 |

CPU time rose by 2.2%, and no run had a violation. The runs do not attribute a cost to a single fix, and the commits after `4968429` were not timed.
