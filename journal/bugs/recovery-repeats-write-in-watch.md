# The recovery of a lost value repeats its write in a watch (open)

Found by a tester, a model.

**How it showed.** A watch delivered 100 orders. Their writer was paused, the store lost their segments, and a checkpoint recorded the loss. After the writer had resumed,
the watch delivered 100 of the 100 orders again, in each of 3 runs, at a new position and unmarked.

**Cause.** The node's `value_recovery.rs` writes a recovered row as an ordinary `Replace`, which a watch cannot tell from a client's write.

**Fix.** None was attempted. The log could mark the write, or the recovery could [repair the value under its old version](../lost-values.md).

**Test.** `known_issue_recovery_of_a_lost_value_does_not_repeat_its_put_in_a_watch`, an expected failure.
