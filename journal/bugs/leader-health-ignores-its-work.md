# A leader's health was measured by requests that were not its work

Found by the `takeover`, `stress`, `record` and `zonal` testers, all models: `takeover/no_failover_while_store_has_errors`,
`takeover/candidate_without_reads_is_never_replaced`, `takeover/leader_without_listings_is_never_replaced`,
`stress/leader_without_table_reads_is_never_replaced`, `record/slow_store_deposes_leaders` and `zonal/standby_deposes_leader_before_fallback`.

**How it showed.** A leader whose GETs or listings alone failed was never replaced, nor was one without the store while a fifth of all requests failed.
A store that was slow for every node caused a series of takeovers. A standby deposed a leader that was about to leave its failed zonal buckets, and nobody led again.

**Cause.** Any answered PUT was progress, even an early data slot's. An empty PUT was the standby's proof that it would do better, and one failure restarted that test.

**Fix.** The leader reports a failing kind of inbox or table request, and confirms it with probes, so that one bad object does not count. The standby probes the same kinds,
with a PUT that stores bytes and with two zonal buckets, and must be twice as fast as a stalled leader. It weighs its own share of failures against the leader's number of retries.

**Rejected.**
- Adding those failures to the heartbeat's `stall`: that also stops lease renewals and keeps new followers away, so listings that fail for all nodes would stop every write.
  The flag is a bit of the resend token, because the released nodes cannot decode a new field.
- A timer that ends a zonal epoch at half the commit timeout: the standby's zonal probes make it unnecessary.
- Multiplying the leader's present probe interval by the number of retries: that interval grows with the silence, and one simulated failover took 4.6 s.

**Two further causes**, found in the simulation.
- Among errors, a takeover took up to 4 s, because the read after each failed fence doubled the backoff too. It no longer does. The slowest of 40 failovers with a fifth of all requests failing fell from 5.5 to 2.2 s.
- When the load saturated each new leader's link, 2 of 80 seeds had a takeover every 0.4 s without end. A takeover for silent PUTs that follows another now gives the next leader more time.
  Using the tolerance for that failed: after a few pauses, a candidate without the store was kept for 1.6 s.

**Tests.** `dev/slotdb-sim/tests/sim/partial_access.rs`. `leaders_whose_links_are_saturated_from_the_start_settle_on_one`. The random seeds also have lasting faults of one kind on one node.

**Cost.** No request while the leader works. A test that passes stores about nine objects of 4 KiB until the floor passes them. With a fifth of all requests failing,
the script's failovers took 1.1 to 4.1 s on a loaded machine, before the last two of these changes. A fault that spares the probes and fails only reads of existing inbox objects or tables is not detected.
