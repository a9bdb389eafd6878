# A sealed node stored its segments in its deleted prefix

Found by a tester, a model.

**How it showed.** After a cut-over the operator deleted the old prefix to erase it. A node that still ran took its last segments for lost and wrote them again, and nothing collected them.

**Cause.** The repair checked the identity only of a mirror, and an empty prefix reads as checkpoint 0.

**Fix.** It reads the object `database` before the placeholder, and again before the values. A primary's repair of its mirror also refuses an empty prefix.

**Test.** `sealed_node_stores_no_segment_in_its_deleted_prefix`.

**Cost.** Four GETs more for each repaired segment.
