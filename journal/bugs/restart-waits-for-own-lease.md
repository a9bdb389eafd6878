# A restart on a slow store stalled the log for over 6 s

Found by the `limits` tester, a model: `limits/restart_on_slow_store_stalls`.

**How it showed.** On the profile `slow`, each of 20 restarts of all nodes took 6.0 to 7.6 s until the first commit.

**Cause.** After 2.7 s of start-up probe, the former leader waited a whole takeover timeout for standbys, wrote the lease, sent its fences, and only then its claim.

**Fix.** A node whose address the lease names counts its start-up as that wait. It skips the lease, since no other node has that address, and sends its claim beside its fences.
On a store that accepts one write a second to a key, the start-up probe waits out that second instead of having its PUTs refused, and does not await its clean-up.

**What failed.** Counting the start-up alone left 4.7 to 7.2 s in 20 restarts. Without the change of the probe, 2 of 20 still took over 6 s.

**Test.** `restarted_leader_counts_its_start_up_and_takes_over_without_the_lease` and `the_startup_check_waits_for_the_key_limit_and_repeats_no_put`.

**Cost.** One more DELETE at start-up on such a store. Twenty restarts took 3.0 to 5.2 s on a loaded machine with a debug build.
Nodes that restart at new addresses still wait as before.
