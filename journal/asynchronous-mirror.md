# The asynchronous mirror

The loss of a region lost every write since the last backup. The goal was to lose at most 1 s, to sell again within 5 s, and to add at most 2 ms to a hold.
[The model](region-mirror.md) gave the rules, and [the design page](../docs/design/mirror.md) describes what is built.

## Result

`slotdb bench onsale --duration 12`, at 15,000 writes/s, on an idle machine of 32 cores, before segments. The mirror is 20 ms away in the emulator. Each figure is the median and range of three runs.

| | No mirror | `--mirror async` |
|---|---|---|
| Hold p50, ms | 41.2 (41.1 to 41.2) | 41.3 (41.3 to 41.4) |
| Hold p99, ms | 53.6 (53.5 to 54.0) | 54.2 (53.6 to 54.4) |
| PUTs; GETs a second, in both buckets | 997; 113 | 1,002; 251 |
| PUT MB/s | 50.9 | 58.7 |
| `mirror_lag_p99_ms` | | 200 (188 to 200) |
| With `--fault region-loss`: `lost_write_ms` | | 95 (60 to 107) |
| From the start of `promote` to the first commit, ms | | 1,918 (1,833 to 2,839) |

The checker found exactly the entries after the fork lost in each run. The time to decide on a promotion and to move the clients is the operator's.

## Where the build differs from the model

| Decision | Why | Price |
|---|---|---|
| A promotion ends the log with a `Promoting` claim, and continues from a checkpoint at a much later position | The old primary may have given the next positions to other entries. A client's last position, a row version or a watch's cursor would have two meanings. A restore already skips positions for that reason | The history before the fork is dropped. The simulation covers this variant, and the exhaustive model does not |
| The mirror has its own database id from its seed on | A client then cannot mix the regions' nodes, and no id changes under a running node | A client that pins the id needs the new one |
| A node needs the witness after its start, and after 2 s without a proof of being current | A lease from the witness would make every outage of the mirror an outage of the primary. No check at all lets a region that returns sell again | A restart during an outage of the mirror waits. A primary that is only cut off sells on, up to `--max-lag` |
| The copy is an asynchronous task, and not part of the leader's state machine | It shares `Epoch` with the promoter, reads the history when it is behind, and adds one queue push to a commit | None measured |
| The log has the mirror's URL, but not its endpoint | A client must not direct a node's credentials to another server | Each node needs the setting |

## Segments

| Option | Price | |
|---|---|---|
| Write no segment | The leader carries and paces every value, as before segments | Used until the last option was tested |
| Copy the segments | By calculation, 500 more PUTs a second, or $9 an hour. The mirror needs its own collection and purge of them, and a catch-up past collected ones needs inlining anyway | Not built |
| Copy batches with their values inline | The leader reads each segment once and sends its values, in the same 10 PUTs a second | Chosen |

`--order-bytes 4000 --duration 8 --mirror async`, one run each:

| Segments | Writes/s answered, of offered | Orders, MB/s | Hold p99; order p99, ms | Mirror lag p50; p99, ms |
|---|---|---|---|---|
| None | 8,578 of 15,000 | 26 | 87; 5,930 | 162; 358 |
| Inlined | 15,000 of 15,000 | 52 | 35; 156 | 225; 479 |
| Inlined | 29,800 of 30,000 | 103 | 69; 198 | 278; 847 |
| Inlined | 60,000 of 60,000 | 208 | 280; 466 | 820; 2,193 |

The last run misses the goal of 1 s, on a host that was short of CPU, and is too short to show whether the lag is bounded. One task reads and compresses a slot's values before it starts the next,
so above about 100 MB/s the next step is to overlap those, or to copy the segments.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A takeover that had not read the mirror's log chose the slot of an earlier claim without data, forever | The simulation | Read the log first |
| Followers could extend each other's clearance past the leader's | Reading | The leader sends the age of its own |
| The status query took the fast path of `local` reads, which knows no mirror | The tests of the command | It goes to the node |
| `seal` stopped the copy, so a planned switch-over lost 170 acknowledged writes with both buckets healthy | A tester | The command waits for the fold, and copies the rest of the log |
| The planted bug of M2 was not caught | Its test | The read of the witness and the node's stop each hid it, so the planted bug now skips those too |

## Incremental backups

Each run read the whole backup back, so its cost grew with the backup. It now reads back what it wrote, and finds the older objects in a listing. Damage inside those is left to `verify`.
`--retain-days` deletes only tables that the source no longer has: a table has the same name in every copy, so a late DELETE could otherwise damage another one.

## Overlapping the copy's steps

The copy read a slot's segments from the bucket, compressed it, and only then began the next. It now prepares up to 16 slots of 8 MiB at once on low-priority threads, and reads the values from the memory of the nodes that wrote them.
The two changes were not measured apart. `--warmup 3 --duration 8` on an idle machine of 32 cores, median and range of three runs:

| Load | Hold p50 | Hold p99 | Mirror lag p99, ms |
|---|---|---|---|
| `--preset national --scale 0.3`, no mirror | 30.9 (30.5 to 32.9) | 40.9 (39.8 to 44.0) | |
| With `--mirror async` | 31.3 (31.0 to 31.8) | 41.4 (41.2 to 43.2) | 484 (349 to 599) |
| `--order-bytes 4000 --rate 60000 --mirror async` | 44 (44 to 60) | 61 (59 to 131) | 234 (227 to 807) |

The last row had 2,193 ms before, in one run on a busier machine. With `--fault region-loss` under the preset, 118 ms (68 to 144) of writes were lost, and the mirror sold again 2.3 s (2.2 to 3.5) after the start of `promote`.
That time follows the log since the mirror's last checkpoint. It was not measured on a large database.

## Outages that needed an operator

| Problem | Options | Chosen |
|---|---|---|
| A primary that restarts while the mirror is unreachable serves nothing | Serving after a timeout, or by the age of the lease, lets a region that returns sell again: with two buckets, the two cases look the same to it | A second witness in a third bucket. A promotion raises both, and a node reads either |
| A mirror behind the retention or a purge cannot continue | Seeding it again in place must exclude its nodes' collection and the leader's claims | The primary keeps the history that the mirror lacks |
| An interrupted `mirror add` needs a new prefix | | The witness is written first, and shows whose the unfinished copy is. The setting is logged before the copy, so the retention cannot pass it |
