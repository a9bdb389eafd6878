# A late pre-vote made both standbys take over at once

Found by a developer, a model, in seed 842 of `slotdb-sim stalls` on `5959c13`.

**How it showed.** The leader paused while its followers could not reach each other. When the partition healed, both became candidates in the same millisecond. The healthy one yielded
to the other, whose PUTs then failed, and as a deposed node it had to wait for the lease. The log stalled for 4.55 s.

**Cause.** Rank 1 leaves rank 0 a takeover timeout. That turn began when the leader's silence timed out, although rank 0 cannot act before a pre-vote arrives.

**Fix.** The turns begin no earlier than the first pre-vote of the silence.

**Test.** `late_pre_vote_starts_only_one_takeover`. Without the fix, 9 of its 10 seeds have two candidates.

**Cost.** If rank 0 has failed too and the first pre-vote is late, rank 1 waits up to a takeover timeout longer, unless it wins the lease first.
