# A watch of a retained position was refused as not retained

Found by the simulation: seed 42061323 at `c1c63fb5`, the one failure in 100,000. It has no script.

**How it showed.** A watch after position 90 got `not_retained` with the oldest position 26, so its consumer would have started again from a scan.

**Cause.** A scan past the newest checkpoint starts at that checkpoint, here 24. A purge gave up that start while the scan was running.

**Fix.** A refusal whose oldest position does not exclude the request becomes `unavailable`, which clients retry. That covers every read of history at a position.

**Test.** `a_watch_is_not_refused_for_good_when_only_the_start_of_its_scan_is_given_up`.

**Cost.** None.
