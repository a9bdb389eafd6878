# What the correctness fixes cost

`c140838` and `4a5b5e5` ran alternately on an otherwise idle machine with 32 cores, with seeds 1 to 3. Latencies are in milliseconds.

```text
benchmarks/run_cases.py --seed SEED --duration 10 brief zonal direct
benchmarks/run_cases.py --seed SEED --duration 20 --fault-count 6 kill-leader pause-leader
```

| | `c140838` | `4a5b5e5` |
|---|---|---|
| Hold p99 on `brief` | 52.7-54.9 | 53.2-54.3 |
| Hold p99 with zonal buckets | 12.9-13.5 | 12.9-13.4 |
| Slowest hold when the leader is killed, median / worst of 18 | 150 / 162 | 142 / 196 |
| Slowest hold when it pauses, median / worst of 18 | 162 / 173 | 196 / 209 |
| Slowest order of a run with kills | 164-165 | 233-275 |
| Slowest order of a run with pauses | 172-182 | 277-283 |
| Direct order p50 / p99 | 80-81 / 111-112 | 84 / 113-114 |

No run had a violation or a failed write. The median CPU time rose by 1.8%, which is within the release's own range. The runs do not attribute a cost to a single fix; by the code,
orders wait longer in a failover because a new leader searches the inbox before it writes a direct table.

## After the fixes of clocks, slow leaders and lagging followers

The same commands and seeds, on `0a2acb8`.

| | `c140838` | `0a2acb8` |
|---|---|---|
| Hold p99 on `brief` | 53.3-54.3 | 52.9-54.4 |
| Hold p99 with zonal buckets | 12.8-14.5 | 12.9-13.5 |
| Slowest hold when the leader is killed, median / worst of 18 | 149 / 165 | 150 / 172 |
| Slowest hold when it pauses, median / worst of 18 | 163 / 170 | 197 / 214 |
| Slowest order of a run with kills | 164-196 | 269-277 |
| Slowest order of a run with pauses | 169-171 | 272-303 |
| Direct order p50 / p99 | 80-81 / 111-112 | 84-85 / 113-115 |

No run had a violation or a failed write. The median CPU time was 2% lower, again within the release's range.

## Release 0.4.0

The same commands and seeds, on `de59488`. The later product changes are a condition on `clock-reading` and import's comparison of headers.

| | `c140838` | `de59488` |
|---|---|---|
| Hold p99 on `brief` | 52.2-52.9 | 53.5-53.8 |
| Hold p99 with zonal buckets | 12.9-13.7 | 12.8-13.2 |
| Slowest hold when the leader is killed, median / worst of 18 | 143 / 166 | 146 / 170 |
| Slowest hold when it pauses, median / worst of 18 | 160 / 170 | 194 / 211 |
| Slowest order of a run with kills | 159-168 | 252-273 |
| Slowest order of a run with pauses | 171-173 | 281-317 |
| Direct order p50 / p99 | 80-82 / 111 | 84 / 113-115 |

No run had a violation or a failed write. The median CPU time was 6.8% higher, above the release's range.
