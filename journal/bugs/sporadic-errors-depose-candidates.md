# Sporadic errors that all nodes shared deposed healthy candidates

Found by the `fences` tester, a model. Script: `fences/sporadic_errors_depose_healthy_candidates`. It was a regression from a fix for
[stalls on a slow store](faults-on-slow-store-stall-writes.md).

**How it showed.** On the profile `gcs`, with status 503 for 1% of all PUTs, 3 to 8 candidates were deposed in 12 failovers, which took up to 3.8 s.

**Cause.** A candidate reported any fence that was a store timeout late, and a follower took over if none of about 32 probes failed. A takeover has several times
as many fences, so one of them often fails when no probe does.

**Fix.** The rule and its flag are removed. In two runs of the script, changed to count every takeover, no candidate was deposed and the longest failover took 1.6 s.

**Test.** `slow_takeovers::candidate_is_kept_while_requests_hang_or_fail_for_every_node` in `slotdb-sim`, which failed with seed 7.

**Cost.** A candidate is again kept while most of its fences hang or fail, even if a follower is healthy. `known_issue_candidate_whose_fences_mostly_hang_is_replaced` shows it.
