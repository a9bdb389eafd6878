# A slow leader was kept while a few of every node's requests were late

Found by the `fences` tester, a model. Script: `fences/slow_leader_is_kept_by_sporadic_delays`.

**How it showed.** All of the leader's requests took 2.6 s, and 2% of every node's took 2 s more. In 3 of 3 runs the leader was kept for 50 s, with writes of 2.7 s.
Without those delays it was replaced after 3 s. The build before [the rule for slow leaders](mostly-slow-leader-is-kept.md) keeps it too.

**Cause.** `StoreCheck::finish_round` restarted the follower's test at any probe over 1.5 s, so about 340 in a row had to be fast.

**Fix.** The test passes if under an eighth of the probes of each kind time out. Its rounds end early, like those for a blocked leader, so a slow probe does not delay it.
After a test that fails for that share, the rounds wait the whole 1.5 s.

A test has at least 48 probes of a kind and covers two of the leader's rounds. With the same independent delays on all nodes, the calculated chance
of a false alarm in one test is at most 3.5 in ten million, at a share of 34%.

**Result.** The second of the simulated ramp in which the leader was replaced, over 24 seeds:

| Share of delayed probes | 0% | 2% | 5% | 10% |
|---|---|---|---|---|
| Second | 38 to 42 | 38 to 42 | 38 to 41 | 38 to 47 |

With 25 to 60% of every node's GETs of tables delayed, none of 96 runs of 120 s had a takeover.

**What failed.** A limit of two slow probes of a kind in each round restarted the test too often: up to second 49 at 5%, and 69 at 10%.

**Tests.** `slow_leaders::slow_leader_is_replaced_among_sporadic_delays` in `slotdb-sim`, which was expected to fail. `slow_leader_is_replaced_among_frequent_short_delays` covers the second test.

**Cost.** A successor may have slow requests itself, up to about an eighth.
