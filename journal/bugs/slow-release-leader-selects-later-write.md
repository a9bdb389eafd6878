# A time under a slow leader of 0.3.0 selects later writes

Found by the `queues` tester, a model: `queues/slow_release_leader_selects_later_write`. It is open.

**How it shows.** A single node of 0.3.0 with a clock that is 8% slow commits for 56 s and is killed. A later read or restore at a time of that period has writes that started 4.3 s after it.

**Cause.** That release stores one reading of its clocks a minute, so no lease shows the lag.

**Tried.** Refusing every time over 16 s past the reading closed this, but [refused the times of correct leaders](upgrade-invalidates-past-times.md) after an ordinary upgrade, and was undone.

**Next step.** Refuse the period only if the last slot's modification time is ahead of its log time. That may also cover a lease that lands late.

**Test.** `known_issue_late_put_of_the_last_lease_hides_an_unrecorded_period`, which has the same lease.
