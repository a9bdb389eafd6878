# A partitioned node trusted an extrapolated clock reading

Found by the `restarts` tester, a model: `restarts/detached_node_trusts_extrapolated_reading`. [An earlier fix](partitioned-node-invalidates-times.md) caused it.

**How it showed.** A slow leader's GETs and lease PUTs failed for 70 s, and a partitioned node succeeded it. A time then selected a write that started 5.8 s later.

**Cause.** A leader without GETs extrapolates the store's time, so its reading showed no lag.

**Fix.** The check does not count a reading that was stored over 2 s after its log time.

**Test.** `clock_reading_that_is_stored_late_leaves_the_period`.

**Cost.** With right clocks, such a late reading can make the period invalid.
