# Two seeds in which log time starts a day from real time

Fixed. Found by seeds 120008041 and 120083721, 2 of 100,000. In both, the store's clock is wrong by a day when the log starts.

**The wrong guess** was that an empty log has no record to which an estimate could return, and that the origin should be taken again at the first claim.
That would have passed both seeds, and hidden two bugs that any large lag can reach.

| Seed | Cause | Fix | Test, seen failing |
|---|---|---|---|
| 120083721 | A candidate kept the clock reading of the moment at which it read the lease, before its estimate had resumed from that lease. If it won at once and then stopped, the lease showed no lag. At cluster version 4 that is the only evidence, so the next node stepped forward by the lag, which ends holds early | The reading is taken when the PUT is built, and only from an estimate that has resumed. The kept reading is deleted | `candidate_that_reads_the_lease_only_once_keeps_its_lag` |
| 120008041 | Both clocks were a day behind log time, but 2 s apart, so the last known lag stayed 0. When the store's clock then stepped, the ambiguous record refused times only from that lag on. A time between two batches was accepted | The last known lag stays within the skew of the range between the two clocks | `lead_that_both_clocks_showed_stays_refused_when_they_disagree` |
