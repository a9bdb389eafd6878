# Restarts adopted the drift of an outvoted store clock

Found by the `readings` tester, a model: `readings/ordered_restarts_adopt_store_drift`.

**How it showed.** The store's clock was 8% slow. Every 19 s the followers stopped, the leader stopped 4.5 s later, and all restarted. A hold of 100 s lasted 107 to 108 s.

**Cause.** A regression of 4f96a6c4. The leader set the lease's store limit flag as soon as its voters had left, although `min_real_time` still protected its lead.
That bound is not stored, so each restart gave up the whole lead.

**Fix.** The flag stays clear while `min_real_time` is within the skew of log time, which is for at least about 16 s after the last vote of a right machine.

**What remains.** The downtime itself still counts by the slower of the machine and the store.

**Test.** `restarts_that_stop_the_leader_last_do_not_adopt_the_drift_of_a_slow_store_clock`.

**Cost.** No request. A fast leader that restarts in that period carries the drift since its last sample into the next term.
