# Tests of lost segments failed on a busy machine

Found by a run of CI, in `checkpoints_and_a_purge_continue_and_only_the_lost_rows_fail`.

**How it showed.** A test deleted the segments, and read the right value where it expected a loss.

**Cause.** After two overdue PUTs a node sends the values inline, or lets the leader copy them to the mirror. The tests assumed that `--segments all` excludes that.

**First repair.** `98f3a3d3` repeated the setup of three node tests until the statistics showed no inline value. Its second reader, a model, found it as strict as before, but incomplete: the last write of `verification_names_a_damaged_or_lost_segment...` and the tests of the command had the same assumption.
`promotion_passes_a_lost_segment_and_keeps_its_rows` then failed in that way at a load average near 100.

**Fix.** The number of attempts before the fallback is part of `SegmentPolicy`, and tests that damage segments use `WITHOUT_FALLBACK`, or `bench node --segments only`. The repeated setup is deleted. The simulation and the audit keep the fallback.

The same reader checked `d5c64343`, which lets an alert have several tests. The check still fails for an alert without one, and each of the 22 tests expects a firing alert.

**A second assumption.** `checkpoint_takes_the_values_from_the_memory_of_their_writer` timed out in 8 of 12 copies on two cores. The log showed a failover after 54 ms of silence.
The writer then had checkpoint duty, and the test gives it a layer age of an hour. The test now restarts the second node if that one leads, with the same assertions and timeout: 0 of 12 fail.
