# A promotion reported no loss just before a checkpoint recorded one

Found by reading the model of a mirror's repair, and then reproduced on real processes.

**How it showed.** A promoted mirror lacked three segments for 45 s, and the emulator held the PUT of the floor that published their markers. `promote` repaired the segments, printed `is_lossless: true` and exited with 0.

**Cause.** It read the values and then the newest checkpoint. Neither shows a flush that has given up a segment and is not yet published.

**Fix.** A mirror's checkpointer writes `loss-notice` before the read that gives a marker. If `promote` finds it, and no checkpoint of the fork, it exits with 4 and asks to be run again. See [the options](../lost-values.md#a-promotion-beside-a-flush).

**Tests.** `promotion_reports_a_lost_segment_before_and_after_a_checkpoint_has_recorded_it` holds that PUT. The model finds `PromoteWithoutReadingNotice` and `MarkBeforeNotice`.
