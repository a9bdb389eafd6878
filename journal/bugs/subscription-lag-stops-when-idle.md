# A subscription's lag stopped growing on an idle database

Bug 2.6. Found by a tester, a model. Script: `views/subscription_lag_stops_in_idle_database`.

**How it showed.** A change that was 16 s old had a lag of 1 ms, until the history retention discarded it.

**Cause.** The listing took the time of the last batch for the present. An idle log has a batch only every few minutes.

**Fix.** A node answers a read of the retention with its present log time, by which the history expires too. The listing uses that.

**Rejected.** The client's clock would add its skew to every lag. A new field or query needs a new version of the client protocol.

**Test.** `schemas::the_lag_grows_while_the_database_is_idle` in `slotdb-cli`.

**Cost.** A listing in which a subscription lags reads the retention, for which the node reads the bucket. The node and the client must both be new; over HTTP, the node is enough.
