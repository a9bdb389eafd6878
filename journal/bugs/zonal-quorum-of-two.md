# With a zonal write quorum of 2, a timeout decided that a slot was absent

Found by the `storage` and `limits` testers, both models: `storage/slow_zonal_bucket_counts_as_unreachable` and
`limits/zonal_quorum_2_loses_writes`.

**Symptom.** Writes were acknowledged on buckets A and B, the leader died, and A was emptied. B answered the next leader 100 ms late, and the writes were lost.

**Cause.** The scan took a slot for absent once two buckets showed no data and the third had timed out. The model check excluded that
case: with a quorum of 2 and a bucket that loses objects, it let no timer expire.

**Options.**

| Option | Result |
|---|---|
| A longer timeout | A clock still decides whether a write is lost |
| Keep the setting, and wait for all three buckets | Safe, but the loss of the leader's zone then stops the database until the zone returns. The setting existed to ride out that loss |
| Withdraw the setting | Chosen |

No rule is both safe and available. To a scan of A and C, a write on A and B with A rolled back looks like no write with B's zone lost.

**Fix.** A node refuses a quorum of 2. The scan of such an epoch from an earlier release waits for all three buckets, and has no timeout.
The writer keeps its quorum parameter, so that the model and the simulation can produce those epochs. The simulation now rolls a bucket back in them.
It used to destroy the bucket instead, after which such an epoch can no longer be ended by a scan.

**Tests.** `scan_of_a_quorum_of_two_finds_the_batch_that_only_a_slow_bucket_has`, and the model checks
`scan_of_a_quorum_of_two_is_safe_with_timeouts_and_a_bucket_that_loses_objects` and `random_walks_of_three_processes_are_safe`, without the exclusion.

**Cost.** From the earlier measurements: users of a quorum of 2 get a hold p50 of 11.5-13.1 ms instead of 9.2-12.0 ms. The loss of a bucket pauses
writes for 173 ms instead of 20 ms, and they then have the regional latency until it returns. During the upgrade, a takeover needs all three buckets.
