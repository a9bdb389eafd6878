# Checkpoint duty skipped healthy followers and stayed on the leader

Found by the `duties` tester, a model: `duties/duty_skips_healthy_follower` and `duties/zone_outage_leaves_duty_on_leader`.
Release 0.3.0 passes the second script, and was not run with the first.

**How it showed.** The follower with the duty could not delete, or a zonal bucket was down for 75 s. The leader still wrote the checkpoints 120 s after that outage, and the other follower had never had the duty.

**Cause.** A round ended at the standby, which has the duty last. But the first follower to join is the standby and gets the duty at once, so its first failure ended the round.

**Fix.** The leader records which followers have failed in this round, and takes the duty only when no other is left. A round starts when the leader fails too, or when the holder leaves or loses the store.

**Test.** `checkpoint_duty_passes_each_follower_before_the_leader` failed before. Each script now passes in 2 of 2 runs.

**Cost.** No request. If all followers fail, the duty reaches the leader only after each one's timeout.
From the code: a shared fault that ends during the leader's turn still leaves the duty there.
