# An automatic promotion lost values that the old primary had

Found by a tester, a model.

**How it showed.** The mirror's bucket lost a segment, and a restart of the primary promoted the mirror. After 45 s it recorded three values as lost, although the old bucket and its nodes were reachable.

**Cause.** Only an attached primary's leader and the command `promote` made a repair, and a promoted checkpointer asked for none.

**Fix.** The checkpointer keeps asking until it has passed the fork. The promoted nodes answer from the old bucket, and the sealed primary's nodes answer too. Either side alone would miss a case: the old nodes may stay down, and the promoted ones may lack the settings for the other region.
A value counts only if both logs have the same intent at its position, since they differ past the fork.

**Tests.** `promoted_mirror_takes_a_lost_segment_from_the_bucket_of_its_old_primary` and `old_primary_repairs_a_segment_of_its_promoted_mirror`.

**Cost.** A sealed node with a mirror reads that one's checkpoint and request every 5 s, until the mirror has passed the fork.

**Open.** If neither side answers within 45 s, the loss is recorded. A longer wait would stop the checkpoints of a database whose old region is gone.
