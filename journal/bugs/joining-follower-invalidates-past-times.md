# A joining follower made every earlier time invalid

Found by the `terms` tester, a model: `terms/joining_follower_invalidates_past_times`. [An earlier fix](drift-adds-up-over-restarts.md) introduced it, and no release has it.

**How it showed.** A slow node led alone until it lagged by just over 2 s. After its peer had returned, reads and restores refused all earlier times for good.

**Cause.** The correction recorded the lag as starting at time 0.

**Fix.** It starts at the last accurate time that the node had from a leader. A node that has followed none since its start still uses 0.

**Test.** `lag_that_a_follower_shows_starts_at_the_last_time_from_a_leader`.

**Cost.** None.
