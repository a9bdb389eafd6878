# A synchronous mirror gave up values that its primary had

Found by a tester of the fixes, a model.

**How it showed.** The mirror's bucket damaged a segment, or lost one whose writer had ended. After 45 s the mirror recorded a loss. A promotion before that reported `is_lossless`.

**Cause.** Only the writer's memory could repair the mirror, and only by a listing. A lossless promotion read no value.

**Fix.** The mirror [asks the primary](../lost-values.md#a-mirrors-segment), and `promote` reads the values and repairs them from the old bucket or exits with 4.
A third mistake of the kind: the writer skipped a segment whose name preceded the checkpoint, although a later batch could reference it.

**Tests.** `primary_repairs_a_segment_of_the_mirror_after_its_writer_has_ended`, `primary_repairs_a_damaged_segment_of_the_mirror`, `mirror_records_no_loss_while_its_primary_is_silent`, `promotion_takes_a_lost_segment_from_the_old_primary` and `promotion_reports_a_lost_segment_before_and_after_a_checkpoint_has_recorded_it`.
`mirror_that_has_lost_values_continues...` now purges the primary first, since the mirror is otherwise repaired.
