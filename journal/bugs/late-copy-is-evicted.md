# A writer that returned after 45 s evicted the last copy of its values

Found by a tester of the fixes, a model. A regression of [the fix for lost segments](../lost-values.md).

**How it showed.** The store lost a segment while its writer's machine was silent, or while it was paused and unknown to the checkpointer. The rows stayed lost after it resumed. 0.5.0 stopped its checkpoints instead.

**Cause.** The writer loaded the checkpoint with the markers, and dropped the segment as flushed.

**Fix.** It keeps those copies and [writes the rows again](../lost-values.md#a-copy-that-returns-after-the-marker), under a check of their versions.

**Tests.** `paused_writer_that_the_checkpointer_has_never_known_saves_its_lost_segment`, with a unique index, an expiry, an overwrite, a deletion and a purge, and `silent_writer_recovers_a_marked_row_unless_that_has_changed` on the model.
As a known issue the first wrote a value of 2 bytes and read it at once. It now writes 256 bytes, the minimum of a default node, and waits for the recovery.

**Open.** The history keeps the marker.
