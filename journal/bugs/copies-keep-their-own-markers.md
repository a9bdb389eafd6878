# A seal and an incremental backup made a loss final, and hid it

Found by a tester, a model. A regression: 0.5.0 failed at the segment.

**How it showed.** The store lost a segment while its writer was paused. `seal --successor MIRROR` copied markers, reported the whole log and exited with 0. An increment published markers and exited with 4, but later runs and a restore exited with 0.
The writer then returned, so the source had the values, and the copies lacked them for good.

**Cause.** Both gave a segment up after 45 s, like a restore. But a restore can be repeated into a new prefix, and a mirror's log and a backup's archive only grow.

**Fix.** Both fail, and change nothing, so a later run has the values. A first backup still gives a segment up, and names it in its object `backup`. No run extends that backup, and its copies and restores exit with 4.
A restore to a position with a lost row also exits with 4, since the source may have recovered it later.
A warning from `seal` was rejected, since the markers would still be final.

**Tests.** `seal_copies_no_marker_to_the_mirror`. `copy_that_gives_up_a_segment_is_incomplete...` expected 4 of the increment. It now expects the failure, and the value after the next run.

**Cost.** If the writer is gone for good, a sealed database's mirror stays before the segment, and only a restore has the later writes. A backup of a database without nodes needs a new prefix.
