# Seven seeds stalled for 15 s

They were the `Progress` failures among the seeds 160000000 to 160099999 at `8725248e`, and had four causes. Each test below failed before its fix.
Three seeds reported a waiting resolve only because a client resolves every write that has timed out. The first guess, the abort list, was wrong for all three.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 160020746, 160075686, 160083366, 160091926 | Rows of 1 MiB left 20 to 32 finished flush jobs. At its limit of runs a checkpoint takes one job, and without a new layer the next checkpoint waited for the repeat after 1 s. Compactions advance only with checkpoints, so they waited too | A node asks again as soon as it has installed a checkpoint that leaves layers. 40 jobs take 0.7 to 1.6 s instead of 10.2 to 12.2 | `checkpoints_follow_each_other_while_finished_jobs_wait` |
| 160001255 | A node resumed from a pause of 5.5 s. Its GETs of the floor that were in flight gave that class a median of the pause, and so a hedge delay of four pauses. The next one was a trial of a peer that could not answer, and the node opened no checkpoint | The router's hedge delay is at most 4 s | `reads_that_span_a_pause_of_the_node_do_not_prevent_repeats` |
| 160037920 | A leader without a peer route reported that it was blocked, 1.8 s after the last fault: a class counted as silent for 4 s after its last attempt. It was replaced, and then did not replace its really blocked successor for 30 s | A class's silence ends with its last attempt | `class_that_is_no_longer_sent_stops_counting_as_silent` |
| 160087968 | The same, and its successor had no store at all | The 30 s apply only beside a leader whose log advances, unless the node's own log had stalled | `leader_that_was_replaced_for_its_listings_replaces_a_successor_without_the_store` |
| 171002546, after those fixes | A node was blocked in an outage of all its requests, and did not replace a blocked successor for 30 s | A block within the silence limit of such an outage starts no 30 s | `leader_that_was_replaced_in_an_outage_replaces_a_successor_without_listings` |

Starting the 30 s only in a node's second blocked term was tried first. A fault of all three nodes then caused 6 epochs, above the limit of 4 in `leaders_that_can_neither_list_nor_connect...`.

Taking all finished jobs beyond the limit of runs was not built: that limit is what slows writes while compaction is behind.

## 60,000 more seeds before those fixes

Eleven of the seeds 170000000 to 170059999 failed at `1097a9c7`. A seed changes with the code, so none shows that a fix works.

| Seeds | Cause |
|---|---|
| 170014413 | New. The first attempt of a checkpoint's PUT went to a peer that then lost power, and the other routes failed in an outage. No write used a route twice, so it waited 30 s for that peer. It now goes round the routes again: `upload_that_waits_for_a_silent_peer_repeats_a_failed_direct_attempt` |
| 170024502, 170035909, 170039105, 170039173 | By their symptoms, the 30 s: a leader without a peer route stays although it has lost the store or is blocked |
| 170006449, 170031891 | By their symptoms, the hedge delay: a node opens no checkpoint after a pause, beside a peer that cannot answer |
| 170020966, 170029706, 170055566 | Not traced. They have rows of 1 MiB, and the checkpoint stays behind |
| 170033801 | [Open](open.md) |

## The oracle

It accepted a page of an index that ended after 4 MiB of whole rows, also from a scan of included fields, which reads no row. It now knows each index's included fields.
The workload's table with such an index has only small rows, so a unit test checks that rule.

## The three wrong answers

| Issue | Result |
|---|---|
| A restore by time beside an unlogged insert of 0.3.0 | [Refused](restore-by-time-omits-earlier-release-insert.md) |
| A pause that a hypervisor hides | Not fixable in a node: it gets the same inputs as without the pause, until a message shows it. It now has an expected failure |
| A failover beside a node of 0.4.0 forgets a period without a reading | Not fixable here: that node drops the period and replaces the lease, with or without a current node. `fad6f5e` has the expected failure, `known_issue_second_restart_before_an_unrecorded_period_is_stored_selects_a_later_write`. The simulation's old nodes run current code, and an attempt to show it there passed |

Options for the pause, none built:

- Counting a step of the wall clock as a pause. A guest's wall clock is set by its time service, which can run after the node has answered the reads in its sockets.
- A client's own clock in each request, and a barrier for each new connection. It would cover the native clients, but changes the client protocol, and covers neither HTTP nor an embedded node.
- A lease that the leader waits out before it commits. The node would measure it with the same clock.

Refusing every time from before cluster version 5 would remove the third issue, and with it all reads by time of an upgraded database's history.
