# A second restart forgets an unrecorded period (open)

Found by the `readings` tester, a model: `readings/unrecorded_period_selects_later_write` with `MODE=candidate`.

**How it shows.** A slow leader commits for 70 s without storing a reading, and all nodes stop. The first new node wins the lease, and is killed before it writes `time-lags`.
After the next start, a time in that period selects a write that started 5.6 s later.

**Cause.** The winner's lease replaces the old reading, which is the only evidence of the period.

**Fix to try.** None was built. The period must be stored before the lease is replaced, but only the claim that follows fixes its end.
A candidate could read the log to its end and store the period first, which delays takeover. Repeating the old reading in the new lease is not enough, since it would look like a renewal of release 0.3.0.

**Test.** `known_issue_second_restart_before_an_unrecorded_period_is_stored_selects_a_later_write`.
