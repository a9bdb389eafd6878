# Faults on a slow store stalled writes for over 6 s

Found by `slotdb-audit run --storage-profile slow`. It is only partly fixed. On a loaded machine, 9 of 55 runs failed before these changes, with stalls of up to 15 s.
Before the last change, that of the claim, 2 of the seeds 92000 to 92019 failed, with 6.2 and 6.5 s. After it, the seeds 92100 to 92119 passed, with 2.1 to 5.7 s.
Those runs had the rule for overdue fences, and were not repeated without it.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 91001, 91209, 91226, 91229 | Half of a candidate's PUTs hung. It needs all of 100 to 250 fences, and each hedge delay doubled | Once hedges have overtaken first PUTs, the last fences share the request rate of the first hedges. The claim's hedges start from a sixteenth of the delay | `only_candidate_takes_over_although_half_of_its_fences_hang`, `unanswered_claim_is_hedged_five_times_in_three_hedge_delays` |
| 91219, inferred from the log | A candidate was killed, and its successor's claim met one of its fences | Heartbeats say how far the fences reach. A candidate without a claim steps down for such a successor | `successor_of_a_candidate_claims_past_its_fences` |
| 91218, 91227, 91229 | All nodes restarted, and the lease's holder did not come back. The others waited a takeover timeout after 2 s of start-up | They count their start-up, and claim beside their fences | `restarted_follower_counts_its_start_up_unless_the_holder_of_the_lease_runs` |
| 91238, in part | A replaced leader woke and renewed the lease | It first waits a store timeout | `leader_renews_the_lease_only_a_store_timeout_after_a_long_pause` |
| Seen in 91207 | After an outage, the start-up probe wrote one key again to read the clock | It uses its last PUT | `the_probe_needs_no_further_put_for_the_clock_after_slow_creates` |
| 93008, 93012, inferred from the logs | Each failed PUT of a fence doubled its hedge delay, so a retry that hung lasted until the request timeout | The delay starts again once all PUTs of the slot have failed | `failed_fences_lengthen_the_retry_delay_and_not_the_hedge_delay` |
| 94009, inferred from the log | A fence or claim landed at its timeout, and was not read while another of its PUTs hung | A GET follows the failed PUT | `fence_that_lands_at_its_timeout_is_read_while_its_hedge_hangs`, `claim_whose_put_timed_out_is_read_while_its_hedge_is_in_flight` |

**What failed.** The first version lost the start-up's credit at any stall of the node. It also hedged the claim early only after a later slot had landed,
and with seed 91312 the claim took 7.7 s. Hedges cannot help against errors, since a failed PUT uses up its key's second.

A flag for an overdue fence let a follower take over if none of 32 or more PUTs failed for it. It [deposed healthy candidates](sporadic-errors-depose-candidates.md) and is removed.
Early hedges at first followed any landed fences, which [overloaded a queue](takeover-collapses-behind-request-limit.md).

The lease's winner also claimed beside its fences after an idle log, for the seeds 93002, 94000 and 94011. The `hedges` tester, a model, found that writes then resumed after a median of 6.9 s instead of 5.0
when a partitioned node won the lease from a running leader. It is undone, which brought the median from 7.0 back to 5.3 s, in 18 rounds each. The results below include it.

**What remains.** On this profile a start-up takes 2.2 s, a takeover 1 to 2 s, and the lease rule 3 to 4 s. Several in a row pass the limit.

| Seeds | Sequence | Next step |
|---|---|---|
| 91207 | Most of a candidate's fences hang or fail. Each that lands counts as progress, so no follower takes over: `known_issue_candidate_whose_fences_mostly_hang_is_replaced` | Compare equal probes of the candidate and the follower, outside the queue of the fences |
| 91227, 91238 | The candidate fails, and the only healthy node is cut off, so it needs the lease | A shorter wait after the last fence |
| 91308 | The leader loses the store, and a break of its link for 60 ms restarts the standby's probes. The log does not show why they had not ended in the 4 s before | Keep the probes for the same leader |
| 92006 | All nodes are killed during a takeover. The holder returns and does not take over, probably because a paused node might lead | Keep the others' credit until the holder acts |
| 93002 | The lease rule takes 4 s. The winner's only follower is cut off, deposes it with a fence after 1.8 s, and loses the store. The lease rule and a takeover follow again | None is known that stays under 6 s |
| 94211, 94219 | After a restart of all nodes, the start-up and 2 s before the first candidacy precede two or three takeovers. A follower deposes a candidate after a partition of about 0.1 s | Give a candidate its 320 ms also at a follower that has never been current |
| 94216 | Two candidates are killed, and the lease's winner is paused as it starts to lead | None is known |
| 92019 | After a restart of all nodes, one candidate loses the store and the next is killed | None is known |

Without the flag, 3 of the seeds 93000 to 93019 failed at a load average of about 60: 93002, 93008 and 93012, with 11.2, 6.4 and 6.5 s.

**Result of the last three fixes.** With half of the only candidate's PUTs applied after their timeout, 72 takeovers took at most 3.8 s. Before them, 6 of 54 took 4.6 to 13.4 s.
With all but the GET, 7 of 36 took 5.0 to 15.3 s. The audit shows no gain. Its cores were saturated, at load averages of 40 to 180, and only the last two rows ran side by side.

| Build | Seeds | Runs with a stall over 6 s | Longest | Runs with unresolved writes |
|---|---|---|---|---|
| Before | 94000 to 94039 | 7 | 7.4 s | 7 |
| After | 94100 to 94139 | 9 | 8.5 s | 14 |
| Before | 94200 to 94219 | 3 | 6.6 s | 5 |
| After | 94200 to 94219 | 3 | 7.6 s | 6 |

The unresolved writes were [another bug](expiry-checks-of-results-repeat-scan.md). With its fix, 4 of 20 of those seeds stalled for 6.0 to 11.8 s.

**Cost.** A fence that is slow is sent up to 16 more times, and a store that limits writes of a key answers those with status 429. Failover at peak load was not timed.
Behind a queue of 8 requests, five writes after a crash took 6.0 to 10.2 s with the last three fixes (median 6.5), and 4.8 to 7.3 s before (median 6.4), in 9 runs each.
