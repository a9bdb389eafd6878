# With a damaged checkpoint, a restore of a busy zonal database did not end after a change of leader

Found by the `sources` tester, a model: `sources/restore_after_failover_never_ends`, at 2,000 writes/s and with 400 ms added to the command's zonal requests.

**Cause.** The search for a goal took the epoch from the newest readable checkpoint. None follows a damaged one, so it kept probing an epoch that had ended.

**Fix.** Between its rounds, the search reads the regional log from the damaged checkpoint's parent, and takes the epoch from that cursor. The rule for a goal is unchanged.

**Test.** `goal_is_found_in_an_epoch_after_a_damaged_checkpoint`, which timed out without the fix.

**Cost.** With a damaged checkpoint, the regional log is read a second time until the goal is found.
