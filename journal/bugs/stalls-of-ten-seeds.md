# Ten seeds stalled a request for 15 s

They were the rest of the `Progress` failures among the seeds 140000000 to 140099999, and had six causes. Each test below failed before its fix.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 140054606, 140063405, 140095591 | A transaction's loads took longer than its segment lasted. The leader dropped it, its node wrote a new segment, and the loads started again. Its abort was merged with it | After the second expiry the values go inline | `write_that_outlasts_each_of_its_segments_commits_inline` |
| 140007500, 140058857, 140090800 | The node with checkpoint duty had no peer, and its PUTs failed. Only silent reads and the abort list made such a node unfit, so it kept the duty for 60 s | Any class of PUTs counts, once one has failed and the node has had no peer for the silence limit. The abort list's own measurement is deleted | `duty_leaves_a_follower_without_peers_whose_writes_fail` |
| 140094353 | A zonal leader without a peer could not write the regional log, which a follower needed to fill a gap | The same: it reports that it is blocked | `zonal_leader_without_peers_is_replaced_if_its_regional_slots_fail` |
| 140045461 | A leader without the store was replaced by a node that could tell nobody. Its follower read the new claim and stayed | A follower ignores a leader whose claim its log has superseded | `follower_leaves_a_leader_that_its_log_shows_to_be_replaced` |
| 140002021 | With 6 pending requests allowed, 590 resolves took rounds of 6, and starved a write | Up to 16,384 aborts pass that limit, since one round decides them all | `low_pending_limit_of_a_node_does_not_delay_the_resolves_of_a_backlog` |
| 140023346 | **Not fixed.** A node that allows 8 runs got the duty from nodes that allow 64. It had no cache and blocks of 64 bytes, and its checkpoints took 3 to 5 s each, apparently in merges | | |

The first version of the rule for PUTs deposed a leader whose links broke for 100 ms while every node's PUTs timed out. `slow_leader_does_not_step_down_when_its_links_break` showed it.

## The tests of the store routes

| Seed | Cause | Fix |
|---|---|---|
| 471, 530 | With over a tenth of the PUTs stalled for 2.5 s, the hedge delay of a slot was 2.5 s too. All slots with one batch stalled | That delay is at most 8 medians, or 125 ms |
| 352, the handover | Some names failed on every route. The direct route got mostly the repeats of those, and so seemed worse than the peer | Such a request counts only against its first route |
| 352, the 188,000 requests | The guess was a retry without backoff. They were the followers' usual rounds of reading the log, about 100 GETs every 100 ms, while the leader's probes failed and strong reads waited | None |
| 115 | Every class of reads stalled, and each gained a repeat a second | None. The seed passes since the schedule has moved, and others may fail: the test assumes at most four classes a node. One repeat in 4 s was tried and undone: a leader then took 7.4 s to find a peer that had recovered |

## The idle bill

Each collection lists `segments/`, 15 times an hour. Skipping that would keep a late PUT past the erasure bound. The idle leader's search of the inbox now runs every 703 ms instead of 700,
which by calculation saves 22 listings an hour.

## What stays

A failover still stalls while no node can list the inbox and the direct path is open, and a damaged inbox object still stops the resolve of a possible direct insert. In both cases an acknowledged insert may exist
only in an object that nobody can read; see [the first](failover-without-listings-stops-all-writes.md) and [the second](damaged-inbox-object-stops-resolves.md).
