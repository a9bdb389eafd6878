# A downtime invalidated future times

Found by the `periods` tester, a model: `periods/downtime_invalidates_future_times`.

**How it showed.** With right clocks, a node restarts after a downtime, commits before its first lease lands, and is killed. Times then stayed invalid for an eighth of the downtime.

**Cause.** A period ends after the last batch by the highest possible lag, an eighth of the time since the last reading. That time included the downtime.

**Fix.** A node ends the period at the latest of its three clocks, since every write in it has started by then.

**What remains.** The downtime itself stays invalid, because the last reading and the last batch do not tell it from the term of an idle slow leader.
Starting the period at the first batch after the reading could fix that, and was not tried. A backup that is made before the next start still gets the longer period.

**Tests.** `period_ends_at_the_takeover`; `known_issue_term_without_a_stored_reading_invalidates_the_downtime_before_it`;
`known_issue_backup_after_a_term_without_a_stored_reading_invalidates_future_times`.

**Cost.** None.
