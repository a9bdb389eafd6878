# A slow leader is kept while a few of every node's requests are late

Found by the `fences` tester, a model. Script: `fences/slow_leader_is_kept_by_sporadic_delays`. It is open, and no fix was tried.

**How it showed.** All of the leader's requests took 2.6 s, and 2% of every node's took 2 s more. In 3 of 3 runs the leader was kept for 50 s, with writes of 2.7 s.
Without those delays it was replaced after 3 s. The build before [the rule for slow leaders](mostly-slow-leader-is-kept.md) keeps it too.

**Cause.** `StoreCheck::finish_round` restarts the follower's test at any probe over 1.5 s, so about 340 in a row must be fast.

**Next step.** Tolerate a share of slow probes that is far below the leader's half, with the same bound on false alarms.

**Test.** `slow_leaders::known_issue_slow_leader_is_kept_among_sporadic_delays` in `slotdb-sim`, which is expected to fail. It delays 5% of two kinds of probe.
