# A committed write ended as invalid input

Found by the `record` tester, a model: `record/committed_write_reported_invalid`.

**How it showed.** A follower forwarded a write and then heard nothing for 35 s, while a day of log time passed. It came back, skipped to a
checkpoint that no longer had the verdict, and answered `InvalidInput`, which means "never applied". The write had committed.

**Cause.** `Ingress::fail_pending` closed the connection after a skip only for `WriterRetired`. `Discarded` and `Settled` were sent as errors.

**Fix.** Every error of a write that arrived before a skip closes the connection. The client sends the write again, knows that the attempt is
ambiguous, and reports an unknown outcome. A resolve still gets "no longer retained".

**What failed.** A simulation test that stepped all clocks by a day: the oracle rejects log time that is ahead of true time.

**Test.** `write_whose_verdict_was_skipped_gets_no_error`, which failed before the fix.

**Cost.** One reconnection in that case. Not timed.
