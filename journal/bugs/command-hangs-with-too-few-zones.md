# A command that reached too few zonal buckets hung while writes continued

Found by the `replicas` tester, a model: `replicas/command_hangs_with_quorum_2`.

**How it showed.** Nodes of 0.3.0 had a write quorum of 2, one zone was down, and a client wrote once a second. `backup` neither ended nor printed anything.
A command that reached one bucket of an epoch with a write quorum of 3 did the same.

**Cause.** No slot could become absent, but each found slot and each new regional batch restarted the timeout.

**Fix.** The timer spans a round of the reader. Progress restarts it only once as many buckets have answered as an absent slot needs. The error names a write quorum of 2. The script gets it after 6 s.

**Rejected.** Finishing with two buckets, as 0.3.0 did. With a write quorum of 2, that omits an acknowledged write if one of the two has lost it.

**Test.** `scan_that_reaches_too_few_zones_fails_while_writes_continue`, which timed out without the fix.

**Cost.** A command beside a busy leader no longer outlasts an outage of the required zones of over 5 s.
