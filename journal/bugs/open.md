# Bugs that are still open

`docs/reference/known-issues.md` lists them for users, except `node_refuses_earlier_restore`, which is an upgrade step of the changelog. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `slotdb-audit run --storage-profile slow`: 3 of 20 runs on a loaded machine stalled for 6.4 to 11.2 s beside a healthy node; the limit is 6 s | Start-up, the lease rule and takeovers add up, and a candidate whose fences mostly hang is kept | Replacing that candidate was tried and undone; see `faults-on-slow-store-stall-writes.md` |
| The history of an overwritten row of a lost segment whose writer returns late, and a sealed database | Only current rows are recovered, through the log | See [the attempts](../lost-values.md#not-built). Each has an expected failure |
| A promoted mirror that reaches its old primary only after 45 s | Only a node's own copies are recovered after a marker | See [the design](../lost-values.md#not-built), which was not built. It has an expected failure |
| A hidden pause, for a caller without a clock | [No node can tell](hidden-pause-serves-stale-reads.md) | None is possible |
| The rest of overload, known bugs 4.1 to 4.9 | See the section Load of the known issues | See [admission](../admission.md), [read turns](../read-turns.md) and [catching up](../catching-up.md) |
| At scale 0.55 with a fault every 30 s, most writes are refused from 424 s on, in one of two runs | [Not traced](../random-faults-at-size.md); checkpoints may wait for a merge | Repeat it, and log the number of runs. An expected failure shows only the suspected mechanism |
| Past 700 million keys, 4 GiB do not hold the filters, the rest of 4.7 | The leader probes every run itself | Probes at the owners of the tables. [A larger machine](filters-limited-to-one-gibibyte.md) is used. `known_issue_new_keys_need_reads_once_the_filters_exceed_the_memory` |
| A failover at peak misses its target (4.8), and so does [a restart of twelve nodes](../slow-leader-on-separate-machines.md#a-restart-of-all-twelve) | The median slowest hold is 439 ms, against 378 with 0.5.0 on that machine. Fixing [a late pre-vote](restarted-follower-votes-late.md) did not close that gap | See [catching up](../catching-up.md) |
| A failover while `direct-path` is open and no node can list the inbox stalls ordinary writes, the rest of 5.10 | Only a listing shows whether an acknowledged insert is missing from the log | [Each option](failover-without-listings-stops-all-writes.md) is a new safety rule. It has an expected failure |
| [Many connections whose orders wait for loads](waiting-writes-of-many-connections-fill-window.md) delay the other orders of their node, a regression | They fill the node's window | Tell the node which writes wait for loads. It has an expected failure |
| SQL: a guard does not protect a subquery | [It runs first, or is a join](sql-guarded-operands.md) | Not attempted. It has an expected failure |
| SQL: `n::int IN ('3000000000', count(*))` overflows | [The aggregate is a column by then](sql-rare-wrong-values.md), so it is not unified with the literals | Not attempted. It has an expected failure |
| Python before 3.13.8 aborts at its exit in a finalizer below the module | [No guard of a call covers it](python-exit-aborts-in-conversion.md) | It has an expected failure |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |

These tests can fail: [`.ci/upgrade`](starved-upgrade-refuses-old-clients.md), [`.ci/stores`](azurite-accepts-no-connections.md) and the audits on a machine without free CPU time.
`overlapping_faults_stall...` fails 2 of the seeds 0 to 599: 216 and 555 stall for 3.66 and 4.05 s, with three faults at once. No fix was tried.

## Seeds that fail

A seed replays only on its own commit. The others that were listed here are fixed, as [stream gaps](follower-closes-one-gap-per-round.md) or [cancelled reads](first-failure-cancels-working-route.md), or were [errors of a check](checks-of-slow-tables-and-clocks.md).

| Seed, all `Progress` | Commit | What the trace shows |
|---|---|---|
| 400051766 | `f3f047cd` | Tables have 400 bytes, the node may run one merge at a time, and a checkpoint waits at the limit of 8 runs. It still advances after 25 s |
| 400013406, 400087786; 181020026; 180064546 | `f3f047cd`; `d897b3dc`; `68d33188` | Tables have 400 to 6,000 bytes, and the nodes keep merging or writing them. The checkpoint takes 16.5, 16.3, 17.3 and 15.3 s. [A longer limit](checks-of-slow-tables-and-clocks.md) was undone |
| 300025290 | `0e60345a` | A single node with a cache of 8 kB decides about 15 entries a second, behind GETs of tables, so one client's resolves take over 15 s |
| 301006111 | `eb902370` | A merge is sent to a node that then loses power and restarts between two checks. An earlier merge took 7.7 s, apparently across the checkpointer's pause, so the repeat is due after 23 s. By reading, a real request connection would close after 2 s, which the simulation does not model for a loss of power |
| 300025262, 150012733 | `0e60345a`, `8f719b24` | A job, or a read of a table, waits for a peer across a blocked path. By reading, `13380387` ends such a request after 2 s; that was not replayed |
| 172003206, 140023346, 150000336 | `51c6ba89` with `a4c89aca`; see [the stalls](stalls-of-ten-seeds.md); before `5efcd057` | Not replayed. The first two resemble the slow scans and merges of tiny tables |
