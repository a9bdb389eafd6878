# Bugs that are still open

`docs/reference/known-issues.md` lists them for users, except `node_refuses_earlier_restore`, which is an upgrade step of the changelog. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `slotdb-audit run --storage-profile slow`: 3 of 20 runs on a loaded machine stalled for 6.4 to 11.2 s beside a healthy node; the limit is 6 s | Start-up, the lease rule and takeovers add up, and a candidate whose fences mostly hang is kept | Replacing that candidate was tried and undone; see `faults-on-slow-store-stall-writes.md` |
| The history of an overwritten row of a lost segment whose writer returns late, and a sealed database | Only current rows are recovered, through the log | See [the attempts](../lost-values.md#not-built). It has an expected failure |
| A hidden pause, for a caller without a clock | [No node can tell](hidden-pause-serves-stale-reads.md) | None is possible |
| The rest of overload, known bugs 4.1 to 4.9 | See the section Load of the known issues | See [admission](../admission.md), [read turns](../read-turns.md) and [catching up](../catching-up.md) |
| A fifth of the reads fail at scale 1 on one machine, a regression | [Not traced](reads-fail-on-a-full-machine.md) | No expected failure |
| Past 700 million keys, 4 GiB do not hold the filters, the rest of 4.7 | The leader probes every run itself | Probes at the owners of the tables. [A larger machine](filters-limited-to-one-gibibyte.md) is used. `known_issue_new_keys_need_reads_once_the_filters_exceed_the_memory` |
| The only node that can read the tables does not lead without a link, the rest of 5.4 | The log advances, so nothing shows it a fault | It has an expected failure |
| A failover at peak misses its target (4.8), and so does [a restart of twelve nodes](../slow-leader-on-separate-machines.md#a-restart-of-all-twelve) | A node that has just restarted sends its pre-vote late. The median slowest hold is 343 ms, against 289 with 0.5.0 | See [catching up](../catching-up.md) |
| Late denials, a regression of the fix of 5.8: a client with one address and a paused learned node gets a denial after 2.4 s, where 0.5.0 took 0.3 | It waits for the handshake with each learned node | No expected failure |
| `purge` ran for over 150 s beside a follower's stalled cache disk, as in 0.5.0 | By reading, the command's wait for that node has no end | No expected failure |
| A cut-off node refuses recent times on an idle database, 5.10 | `AdvanceLog` has no path through the inbox | Not attempted. It has an expected failure |
| Panics from peers' durations, a decreasing batch time and a malformed reserved value, the rest of 5.11 | Unchecked arithmetic and assertions | Extend the fuzz targets. No expected failure |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |

These tests can fail: [`.ci/upgrade`](starved-upgrade-refuses-old-clients.md), [`.ci/stores`](azurite-accepts-no-connections.md) and the audits on a machine without free CPU time.
`fault_of_every_node_deposes_nobody...` fails 2 of the seeds 100 to 599 at the commit below: in 218 and 307 a fault of all nodes causes one takeover. They are not traced. None exceeds the budget of repeats. A failover stalls while no node can list the inbox.

## Seeds that fail

At `e37a2364`, six of the seeds 400000000 to 400099999 fail with `Progress`. All still advance when the check fails. The causes come from their traces and the code; no fix was tried, and no seed was run on another commit.

**A follower closes about one gap of its stream per round**, a regression of `acf36aaa`: 400047888, 400096237 and 400099682. The leader's `backlog_bytes` is 500, so its stream has many gaps.

- `Replica::has_stream_gap` checks only the first queued batch. Once a round reaches that batch, `Rounds::run_due_work` cancels the round, and the next starts up to 2.5 s later. The followers' reported positions stop at streamed batches. Before, a round ran until the follower had caught up.
- The queue `ahead` is in order of arrival, so a relay's batches that would fill the gap wait behind it (400096237).
- The follower has checkpoint duty, so no newer checkpoint lets it skip.
- In 400047888 the leader is dead, and the takeover waits for these rounds for 15 s. By reading, a follower that closes a silent link itself keeps its `session`, so `has_session` stays true.

Proposed: cancel no round while any queued batch follows a gap, order `ahead` by position, and end the session when its link times out. The default backlog of 128 MiB should make repeated gaps rare, which was not measured.

**Checkpoints wait for slow reads of tables**: 400013406, 400051766 and 400087786. The checkpointer is current, allows 8 runs, and has a cache of at most 8 kB and tables of at most 1,500 bytes. It still publishes checkpoints, but with pauses of up to 4, 10 and 2.5 s, in which it reads dozens of old tables with two GETs each.
These are apparently merges, as in [140023346](stalls-of-ten-seeds.md): at the limit of runs, a checkpoint waits for one, and takes only one flush job. Since `5bd8ddff` the simulation limits job memory to the cache's size, so these nodes run one merge at a time. Whether that contributes is not known.
Proposed: replay them without that limit, and extend the check's timeout while checkpoints or merges advance.

At `0e60345a`, three of the seeds 300000000 to 300099999 fail with `Progress`. Their traces were read, but no cause is proved:

- 300005781: the leader has no store, and reads through its only running follower. It logs an entry every 5 s and sends hundreds of GETs of tables, while a resolve waits.
- 300025262: no checkpoint is published for 14 s while one node has lost the store and its path to the checkpointer. A node with a state limit of 20 kB refuses writes meanwhile. The scan that is reported had only just started.
- 300025290: a single node with a cache of 8 kB decides about 15 entries a second, behind GETs of tables, so one client's resolves take over 15 s.

At `eb902370`, after the changes to leadership, one of 30,000 seeds from 301000000 on fails, and is not traced: 301006111 (`Progress`, the checkpoint stays behind).

At `d897b3dc`, four of the seeds 181000000 to 181099999 fail, and none is traced: 181020026 (`Progress`, the checkpoint stays behind), 181066886 (`Progress`, an index scan waits), 181093410 (`Progress`, the creation of a table waits) and 181077953 (`Expiry`, a right time is refused).

At `68d33188`, three of 70,000 seeds from 180000000 on fail, and none is traced: 180030549 (`Expiry`, a right time is refused), 180064546 (`Progress`, the checkpoint stays behind) and 180090926 (`Progress`, a scan waits).

At `51c6ba89` with the change of `a4c89aca`, one of 9,400 seeds from 172000000 on fails:

- `Progress`: 172003206. A single node has no cache, tables of 400 bytes and blocks of 64. Its ten scans advance steadily, but one takes 5 s and is then repeated, apparently because its tables were collected.

On other commits:

- `Expiry`: 170033801, at `1097a9c7`. At cluster version 4, a node starts just after the store's clock has stepped back by 2 s. It does not know when that lag began, and refuses a right time from 5.5 s before the step.
  That is the known issue about refusals at version 4, for which the oracle has no exception. Dating the lag from the takeover, where the last lease is accurate, was not tried.
- `Progress`: 150012733, at `8f719b24`. The leader allows 6 pending writes and has no cache. It keeps deciding one client's backlog, while another client's write waits for 15 s. Not traced further.
- `Progress`: 140023346, in which [checkpoints wait for slow merges](stalls-of-ten-seeds.md), and 150000336, on a development build shortly before `5efcd057`, in which a checkpoint that is written through peers is not published.
  They resemble two of [the stalls that are fixed](stalls-of-seven-seeds.md), and were not replayed.
