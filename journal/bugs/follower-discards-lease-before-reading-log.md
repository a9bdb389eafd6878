# Beside release 0.4.0, a follower forgot a period without a clock reading

Known bug 2.10. Three tests showed it after the faster restart, and were then moved to other links. Fixed, and the tests are restored.

**How it showed.** At cluster version 4, after a slow leader had committed for 70 s without renewing its lease, a restart and a failover, a read as of a time in that period was accepted.

**Cause.** The evidence is a lease whose reading is much older than the log's end. A follower judged that when it first heard its leader, with the part of the log that it had applied when it read the lease.
Since the faster restart that part is often empty, so it found nothing and discarded the lease. Links of peer protocol 4 do not carry the leader's own finding. Once it led, it replaced the lease with a fresh reading.

**Fix.** The follower keeps the lease until it has applied the whole log and has read a lease that shows no period. Until then the old lease counts, up to the time at which it reached the leader.

The first version recorded whatever the second GET showed, and `downtime_with_right_clocks_stays_valid_at_version_4` failed: after a downtime, the new leader's first batch can precede its first lease, and is far from the old reading. The second recorded a lease that is marked as inherited, and the same test failed: a zonal candidate marks its lease before it knows the end of the log.

**Cost.** One GET for each start of a follower at cluster version 4. After a downtime it can refuse the times of that downtime until the leader has renewed the lease.

**What stays.** A node of 0.4.0 that takes over drops the period itself. Release 0.6.0 is supported only beside 0.5.0.

**Tests.** The three `period_without_a_reading_survives_a_failover_...` tests, as they were before `2cb0e549`. Other changes had moved their seed, so they pass without the fix too;
`period_without_a_reading_survives_failovers_at_version_4_on_other_seeds` fails without it.
