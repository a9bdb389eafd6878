# The recovery of a lost value repeated its write in a watch

Found by a tester, a model.

**How it showed.** A watch delivered 100 orders. Their writer was paused, the store lost their segments, and a checkpoint recorded the loss. After the writer had resumed,
the watch delivered 100 of the 100 orders again, in each of 3 runs, at a new position and unmarked. A check of the version from before the loss failed too.

**Cause.** The node wrote a recovered row as an ordinary `Replace`, which a watch cannot tell from a client's write.

**Fix.** The effect has the [row's old version](../lost-values.md#a-recovery-is-no-write), and watches omit it. A watch that had stopped at the marker gets the original put when it tries again.

**Tests.** `recovery_of_a_lost_value_keeps_its_version_and_does_not_repeat_its_put_in_a_watch`, `late_copy_of_a_lost_segment_repairs_the_history`, and the last four of `slotdb-txn/tests/state/lost_values.rs`.

**Cost.** A new kind of value in the log of format 6, and a new operation. A watch that was resumed after the marker's position, as its error allows, no longer gets that value as a put.
