# Distant commands never finished beside a busy leader

**Found by** the `recovery` and `zonal` testers, both models: `recovery/commands_never_reach_end_of_log`, `zonal/backup_chases_zonal_log` and
`zonal/seal_of_running_zonal_database_does_not_finish`.

**Symptom.** With 150 to 300 ms more for each request, `backup`, `verify` and `seal` ran until they were killed. Each attempt of `seal` on a zonal
database caused a failover.

**Cause.** A scan ended only when it overtook the leader. A sealer that did depose the leader lost the race against the nodes' takeover.

**Fix.** `find_log_goal` probes the log in which the epoch commits, finds an absent slot above the floor, and then a landed slot whose header shows
that one as complete. Its batch was created after the start, so the scan stops at that position. A zonal scan's timeout restarts with each slot found.
A sealer that has not reached the end in 2 s deposes the leader with a fence ahead of it, and adds one every 2 s. A node that learns of a deposed
leader reads the abort list. If a seal has closed it, the node starts no takeover within 10 s of finding a fence. A seal fails after 20 attempts.

**Rejected.** Stopping at a later lease: acknowledged batches can lie above its slot. Writing the seal far ahead of the leader: an epoch with a larger
window or with zonal buckets could start in the gap and commit past it. Keeping nodes regional: a distant sealer still loses the regional race.
Reading the abort list at the moment of every deposal: that GET is useless in an ordinary failover, and it shifted the simulated latencies so that one case of
`leader_that_fails_in_any_way_is_replaced_within_a_quarter_of_a_second` took 260 ms. That test has no margin for such shifts.

**Test.** `growing_log.rs` in `slotdb-store`, and `standby_waits_for_a_sealer_until_its_fences_stop`. The rule landed without a model check.
`goal_model.rs` in `slotdb-sim` has since run it beside a stale leader and a takeover, and finds its two planted bugs. Its only counterexample was the model's
own: it probed zonal slot 0, which never exists and which a command never probes. Two more planted bugs were not found in 100 s of walks, and were removed:
a goal from a regional copy, since the model's copies do not lag (`growing_log.rs` covers it), and a goal from a slot in one zonal bucket, which may be harmless.

**Cost.** A scan of over 0.5 s makes about 20 GETs in each round of probes, or 52 with zonal buckets. A node reads the abort list twice a second while it hears of a
deposed leader and of no other. An interrupted seal can leave the database without a leader for 10 s, and so can a later fence in that database. Not timed.
