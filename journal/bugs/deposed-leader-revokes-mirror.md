# One pause of the leader ended automatic failover (2.5)

**Found by** a tester, a model: `mirror/leader_pause_disables_automatic_failover`.

**Symptom.** `mirror status` said "synchronous" for good, but the mirror never promoted itself, and `promote` demanded `--accept-loss`.

**Cause.** The resumed leader took its own pause for the mirror's, and revoked the present revision before it found that it was deposed. Its successor knew only of revocations that it had sent itself.

**Fix.** Every read of the witness reports the revoked revision, and a leader replaces a revoked setting through `Transition`. That covers a late PUT too, and repairs a mirror that release 0.5.0 has left in this state.
A leader also revokes only if its own log has a proof from at least 1 s into the stall, so a deposed one normally sends nothing.

**Test.** `late_revocation_of_a_deposed_leader_is_followed_by_a_new_synchronous_revision`, and the model's `IgnoreDeposedRevocation`.

**Cost.** After a late revocation the status is wrong until the next read of the witness, about 1 s later, and the return stops answers for about half a second.
