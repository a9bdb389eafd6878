# A primary could not repair its mirror's segment after a purge, and a repair could outlive a purge

Found by reading, by a model.

**How it showed.** After a purge, the mirror recorded the rows of a lost segment as lost, although the primary had them. The second case was shown only in the model: a repair that pauses before its PUT stores purged values after the purge has finished, until the next collection.

**Cause.** The repair read only the primary's log. Its PUT was unconditional, and it did not check whether the mirror's checkpoint had passed the values.

**Fix.** It [reads the oldest checkpoint too, and replaces a placeholder by `If-Match`](../lost-values.md#a-repair-after-a-purge). The writer's own repair uses the same PUT, and drops its copies for the mirror at a purge.

**Tests.** `primary_repairs_a_segment_of_the_mirror_after_a_purge`, `repair_that_a_purge_overtakes_stores_no_value` and `primary_repairs_its_mirror_and_no_repair_outlives_a_purge`. No test has the writer's eviction.
`mirror_that_has_lost_values_continues...` relied on the bug for its loss. It now answers the requests itself, without a repair.

**Cost.** A PUT, a GET and a read of the checkpoint more for each repaired segment.
