# A restart on a slow store stalled the log for over 6 s

Found by the `limits` tester, a model: `limits/restart_on_slow_store_stalls`.

**How it showed.** On the profile `slow`, each of 20 restarts of all nodes took 6.0 to 7.6 s until the first commit.

**Cause.** After 2.7 s of start-up probe, the former leader waited a whole takeover timeout for standbys, wrote the lease, sent its fences, and only then its claim.

**Fix.** A node whose address the lease names counts its start-up as that wait. It skips the lease, since no other node has that address, and sends its claim beside its fences.

**What failed.** Counting the start-up alone left 4.7 to 7.2 s in 20 restarts.

**Test.** `restarted_leader_counts_its_start_up_and_takes_over_without_the_lease`.

**Cost.** None. Ten restarts took 4.4 to 6.0 s on a loaded machine with a debug build, so little margin is left. The start-up probe is more than half of that.
Nodes that restart at new addresses still wait as before.
