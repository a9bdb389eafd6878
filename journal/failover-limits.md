# Failover limits that held on their fixed seeds only

**Problem.** Each change that moved the simulation's random draws turned a failover test red. `SLOTDB_SIM_SEEDS` now runs such a test on any seeds, which gave the rates below.
No limit, timing, workload or default seed of a test was changed. No safety rule changed: all five fixes only decide when a request is sent or a takeover starts.

| Test | Seeds that failed | After the fixes |
|---|---|---|
| `only_candidate_takes_over_although_half_of_its_fences_hang`, 4 s | 52 of 1,000; at most 6.2 s | 0 of 2,000; at most 3.62 s |
| `slow_cluster_replaces_a_lost_leader...`, 1.5 s | 1 of 300 here, and 7 of 1,100 earlier; at most 1.59 s | 0 of 1,000; at most 1.25 s |
| `overlapping_faults_stall...`, 3.5 s | 1 of 400 here, and 2 of 640 earlier; at most 3.84 s | 3 of 2,300; at most 4.57 s. [Not fixed](#what-remains) in full |
| `gets_of_tables_that_are_mostly_slow...` | 1 of 80 | 0 of 200 |
| `slow_leader_is_replaced_among_sporadic_delays` | 0 of 100. The 13 and 22 of 100 on earlier commits did not reproduce, and were not traced | 1 of 560; [not fixed](#what-remains) |

## Hanging fences

A new candidate has under ten samples of a PUT, so its first hedge delay is 2.5 typical latencies: up to 1.45 s here. Early hedges were a share of that delay apart, and began only once a quarter of the hedges had landed.
All of about 65 fences must land, which takes 20 attempts for a failure rate of 65 / 2^20. The last fence got about 10 by 3.3 s.

| Interval of early hedges | Most attempts | Median | Longest | Over 4 s |
|---|---|---|---|---|
| As before: the first hedge delay times the undecided share, at least an eighth | 16 | 3.20 s | 6.2 s | 52 of 1,000 |
| Without the lower limit | 16 or 32 | 3.16 s | 5.9 s | 31 and 33 of 1,000 |
| The typical latency instead of the hedge delay, with or without the limit | 16 or 32 | 2.66 s | 5.6 s | 3 of 1,000 |
| **No quarter: each overtaking hedge allows two more per typical latency** | 32 | 2.63 s | 3.62 s | 0 of 1,500 |
| The same without the lower limit | 32 | 2.61 s | 3.48 s | 0 of 1,500 |
| Four more per typical latency | 32 | 2.44 s | 3.30 s | 0 of 1,500 |

The first guess, that the last fences ran out of attempts, was wrong. The chosen rule sends the fewest requests of those that pass, and a queue still gets no early hedge, since nothing overtakes in it.
Its cost: a slow fence may be sent 32 more times instead of 16, and sooner. Real processes were not timed.

## An assumed delay outlived the real one

A second timeout counts as twice the longest delay plus 320 ms. With pauses of at most 300 ms, that gave tolerances of 1.4 s for 13 s. The successor now lowers that value to the real delay when the old leader pings it,
and a follower assumes no more than its leader reports. Test: `real_delay_of_a_predecessor_replaces_the_assumed_one`.

The cost was measured with 8 nodes that pause for up to 800 ms while they lead, as the runs of 200 that needed a fifth epoch.

| Variant | Fifth epoch |
|---|---|
| Before | 1 |
| Followers assume nothing. This lowered their limit on one sample, too. It took the longest of 600 seeds of `slow_cluster_replaces...` to 1.23 s | 5 |
| The same, and the successor keeps twice the real delay, or its whole assumption | 4 |
| Followers assume nothing, and the successor doubles the reported delay | 1 |
| **Followers assume at most the reported delay** | 2 |

The last two do not differ measurably, and the last never raises a tolerance.

## Stalls under overlapping faults

| Seed | Cause | Fix | Gain |
|---|---|---|---|
| 81 | A new leader lost the store while its writes waited for a read. Its only PUT, that of the lease, started no silence. So it counted as stalled, which takes two commit timeouts of 1.7 s | The lease's PUT counts like any other | With the assumed delay's fix, 3.84 to 1.8 s. By itself: `idle_leader_whose_puts_are_lost...` takes at most 3.2 s in 100 seeds, and had no takeover in 10 s |
| 1214 | A follower woke from a pause, discounted it, and said that it had just heard the leader. The healthy node waited another takeover timeout of 1.4 s for the lease | It reports the time since the last message | 3.72 to 3.40 s. `stalling_follower_does_not_keep_the_lease...`: a median of 3.41 s and at most 4.03 s became 2.17 and 2.48 s, in 100 seeds |

The waits of the lease rule already overlap: it takes the later of the lease's and the log's timeout. Start-up on the profile `slow` was not examined.

## A false alarm on a store that is slow for every node

With 95% of all GETs of tables hanging, a follower required five successes, and then took its observed share of failures for the true one. At 27 of 32, it waited for 82 failed retries of the leader, as a chance of 10^-6.
At the true share, that chance is 1.5%. Fisher's exact test allows for the error of the share, and replaces both the power and the five successes.

| Failed probes | Retries before | Exact test at 10^-6 | **At 10^-5** |
|---|---|---|---|
| 6 of 32 | 9 | 12 | 10 |
| 27 of 32 | 82 | 445 | 270 |

10^-6 was too slow for seed 0 of `candidate_whose_reads_fail_after_a_slow_period...`. The nominal chance is now ten times higher, but it is the real one, and the follower waits longer in both rows.
That has a cost: of 300 seeds, that test fails on 5 instead of 4, and `leader_without_the_tables_is_replaced_among_sporadic_stalls` on 1 instead of 0.

A second reader, a model, compared the two rules for every history of up to 32 probes that the old one accepted. The new rule needs at least 13% more failed retries in each.
It also accepts histories with under five successes, but one success in 8 probes then needs 800,000 retries, and four need 108. So the change adds a chance of a false alarm only there, of at most 10^-5.

## What remains

The stall test's rate fell too little to be significant. Its seeds 0 to 1,299 include the two that were fixed and ran with the exact test at 10^-6; the three failures are among 1,000 new ones.

| Limit | Why it cannot hold on every seed |
|---|---|
| `overlapping_faults_stall...`, 3.5 s | A node without a pre-vote waits for a renewal (1 s), a takeover timeout (0.4 s plus the tolerance) and its rank (0.4 s), and then needs about 0.3 s. That passes 3.5 s at a tolerance of 1.4 s, and repeated pauses raise it to 2 s by design. Seed 1843 (4.57 s) had 2 s. Seed 2223 (4.03 s) had two failovers at 1.6 s |
| The same, seed 2154 (3.50 s) | After a restart of all nodes, the lease's winner lost the store during its takeover, and the next node waited 1.6 s for that lease. This one may be avoidable; no fix was tried |
| `slow_leader_is_replaced_among_sporadic_delays`, 41 s | The delay passes 1.5 s in second 31, and the leader is replaced in second 38 to 40. The follower repeats its test if an eighth of a kind's probes time out, which takes over 4 s. At 5%, 12 of 102 probes do so with a chance of about 0.5% for each kind. Seed 542 took until second 43. Continuing the test instead would make a follower's recovery take as long as its slow period |
| The two tests with sporadic errors or stalls above | In two traced seeds, repeated errors had doubled the interval between the follower's rounds to 1.4 and 2 s, of the 6 s that it has. Seed 83 of the second test was not traced |
| `known_issue_candidate_whose_fences_mostly_hang_is_replaced`, 5 s | If 90% hang, 65 fences need a median of 43 attempts for the last one, so hedges cannot meet the limit. It needs another node's requests, or a comparison with them. The early hedges lowered the median of 30 seeds from 28.6 to 17.5 s |

The last three belong to the probes. Repeating a late request through a peer would replace those, so they got no further rule. [That was done later](store-routes.md).
