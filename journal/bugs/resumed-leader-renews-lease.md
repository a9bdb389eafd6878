# A replaced leader renewed the lease when it resumed

Found by a developer, a model, in seeds 256, 1004 and 1248 of `slotdb-sim stalls` on `5959c13`.

**How it showed.** A healthy node was waiting for the lease to expire when a paused leader resumed. That leader stepped down at once, yet the takeover came only 1.6 to 1.9 s later. The log stalled for up to 6.0 s.

**Cause.** The replies to the leader's last PUTs had waited in its sockets. It took those commits for recent ones, which allows a renewal, and overwrote the lease before its next request showed the takeover.

**Fix.** After a stall of its own of at least the renewal interval, a leader waits one store timeout before it renews it.

**Test.** `replaced_leader_does_not_renew_the_lease_when_it_resumes`. Without the fix, 9 of its 10 seeds change the lease.
Seed 256 went from 3.7 to 2.0 s, 1004 from 6.0 to 4.3 s, and 1248 from 4.35 to 4.29 s. The last two have [a second cause](loosened-checks.md#tests-that-fail-on-other-seeds).

**Cost.** A leader that nobody has replaced renews its lease up to 130 ms later on `brief`. After a shorter pause, a replaced leader can still overwrite the lease once.
