# A busy leader's own batches undid the correction of its fast clock

Found by the `timers` tester, a model. Script: `timers/fast_single_node_after_slow_puts`, in a busy database. The script was lost before the fix, and was not rerun.

**How it showed.** A single node was 8% fast, and its PUTs were too slow for a narrow sample of the store's clock. In the simulation, log time was still 5.9 s ahead 30 s after
the store had recovered, so every hold from before ended that much early.

**Cause.** The first narrow sample set the estimate back. `record_head` then saw a batch more than 2 s ahead of the estimate, took it for a predecessor's, and restored the lead.
The next sample took that lead for a step of the store's clock.

**Fix.** A leader does not continue from a batch whose time its own estimate has reached in this term. Its batches keep their time until the estimate catches up.
That alone would let a busy node follow more backward steps of the store's clock. The limit for a drift is therefore no longer the sum of the skew and the possible drift, but the larger of the two.

**Test.** `busy_fast_leader_gives_up_what_it_has_gained_during_slow_puts` and `busy_single_node_does_not_follow_a_step_of_the_store_clock_that_no_drift_explains`. Both failed before the fix.

**Cost.** No request or message. A hold from just before the correction ends late by it, as it did in an idle database. A backward step of the store's clock gives the same readings as a drift
if it is below the width of the last sample plus an eighth of the time since. After slow PUTs or an outage, a busy single node now follows such a step, as an idle one did.
