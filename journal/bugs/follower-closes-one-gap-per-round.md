# A follower closed one gap of its stream in each round

Found by the simulation in the seeds 400047888, 400096237 and 400099682 at `e37a2364`. It was a regression of `acf36aaa`, and was never released.

**How it showed.** A leader with a backlog of 500 bytes streams with many gaps. Its follower closed one about every 2.5 s, and in 400047888 the takeover waited 15 s for that.

**Cause.** `has_stream_gap` checked only the first queued batch, so the round was cancelled once it reached that batch. The queue was in order of arrival, so a relay's batches that would have filled a gap waited behind it.

**Fix.** The queue is in order of position, and a round runs until the last gap in it is closed. A leader's link that the follower has closed for its silence no longer counts as a stream to wait for.
A follower without a gap still reads nothing, and the tests of [catching up](../catching-up.md) keep their limits.

**Tests.** `tests/stream_gaps.rs` in `slotdb-cluster`. Without the fix, one round reaches position 4 of 40, and late batches close no gap. The three seeds fail at `f3f047cd`, and pass with only this change. The closed link has no test of its own.
