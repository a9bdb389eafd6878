# A backlog of merges delayed erasure

Found by the simulation seeds 140003525 and 140041640. Both end their workload with about 12 runs, and take steps of 1,200 bytes over tables of 400. The oracle was right, and is unchanged.

| Cause | Seen as | Fix | Test |
|---|---|---|---|
| Tiers were selected first, and garbage was reclaimed only below the oldest busy run. So a merge in the middle of the tree cut newer removals off from the oldest run, although the guarantee excuses only a compaction that holds that run. Sustained load always has such a merge | Garbage that was due at 121 s got its first step after 200 s. A new tier took its runs at 477 s | No tier takes a run at or below the newest due table, and a step for due garbage always gets a job | `a_merge_of_a_tier_delays_due_garbage_by_one_step_at_most` |
| A step's size counted every table that *starts* in it. With more runs than tables in a step, it ended at the next first key | Steps that moved one or two keys, and rewrote a table of each run | A step ends where tables of its size *end* | `a_step_merges_its_size_although_the_first_tables_of_its_runs_exceed_that` |
| Each step went to the table that was due longest, wherever it was | Fragments of one to three rows all over the key space, each needing a step | A step goes to the lowest table that has been due at least half as long as any other | `the_steps_for_due_tables_follow_the_key_order` |

Each test failed before the change. The first cause applies to default settings; the second costs at most a quarter of a default step.

Pure key order [starves high keys](rewritten-low-key-stalls-purge.md), and a cursor in memory would be lost with each change of checkpoint duty. With the factor of two, a rewritten low key restarts a pass only at doubling intervals.

Tiers keep their runs if over 56 are due, since newer runs could then form no tier below the limit of 64, and checkpoints would wait for whole steps. Merging the due runs lowers their number, so that delay is bounded.
