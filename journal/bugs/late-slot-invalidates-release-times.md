# A late last slot of 0.3.0 invalidates up to a minute (open)

Found by the `periods` tester, a model: `periods/late_slot_invalidates_release_times`.

**How it shows.** With right clocks, the last regional slot of a 0.3.0 leader lands over 2 s late. After the upgrade, the times since that leader's last reading are invalid.

**Cause.** It is the cost of [refusing the times of a slow leader of 0.3.0](slow-release-leader-selects-later-write.md), which leaves the same regional objects. With zonal buckets, their modification times could tell the two apart; that was not tried.

**Test.** `known_issue_late_last_slot_invalidates_the_times_after_a_repeated_reading`.
