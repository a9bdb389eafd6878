# A regional outage of 6 s failed commands, which blamed the zonal buckets

Found by the `exports` tester, a model: `exports/regional_outage_blames_zonal_buckets`.

**Cause.** `LogScanner` gave a zonal scan 5 s of real time. The scan needs the regional bucket for the URLs of the zonal ones, and for the pass that verifies
its result. The wait for a leader's regional copy had the same deadline.

**Fix.** The timer advances only when a regional pass reaches the end of the log, and by at most 1 s. A longer outage ends with the regional request's own error after 20 s.

**Rejected without a run.** Stopping the timer when the scan is complete needs no constant, but misses an outage during the GETs of the URLs or during the wait for the copy.

**Test.** `regional_outage_does_not_count_towards_the_zonal_timeout`.

**Cost.** Where a regional pass takes over 1 s, two lost zones are reported after five passes instead of 5 s.
