# An upgrade made past times invalid

Found by the `readings` tester, a model: `readings/upgrade_invalidates_past_times` (format 2) and `readings/release_lease_invalidates_times` (0.3.0).

**How it showed.** With right clocks and no fault, `restore --time` refused recent times of an older leader, and its successor added them to `time-lags`.

**Cause.** A regression of 5ad347b4. Those releases repeat the reading of their last sample in each renewal, for 60 s. Its age counted as a period without a stored reading. A lease of format 1 has no reading, and was not affected.

**Fix.** `RecordedPeriod` counts from the renewal, which the lease's modification time shows, if a repeated sample explains the difference.

**What remained.** A lease does not name its release, so a late lease or a slow 0.3.0 leader went unrefused for up to 60 s more; see `slow-release-leader-selects-later-write.md`.

**Test.** `renewal_that_repeats_the_last_sample_leaves_no_unrecorded_period`, with leases of formats 1 to 3 and an idle one.

**Cost.** No request and no change of format.
