# A copy beside nodes of 0.3.0 had a stored insert without an earlier one

Found by the `replicas` tester, a model: `replicas/copy_beside_earlier_nodes_skips_insert`. The [fix for paged listings](copy-of-paged-inbox-skips-insert.md) caused it.

**How it showed.** The log stalled, and two nodes acknowledged one insert each between the command's two listings. The backup had only the second.

**Cause.** The second pass read the unreserved objects up to the highest number that the first had found. Those numbers order the writes of two nodes only if they are over 1 s apart.
It also read every reserved object, without the unreserved ones that preceded it.

**Tried and undone.** Once an unreserved object was found, the next listing of under 1,000 names was read whole, as a snapshot. The script then passed 3 of 3.
A second reader, a model, found that this weakened the order for current nodes, since a store may return short pages, and that an existing test passed only with a changed workload.

**Why it stays open.** Without a recorded order or a snapshot, only a pass that finds nothing new shows that no predecessor is missing,
and none does under continuous inserts. By the code, a leader of 0.3.0 can also log the later insert first. Both inserts are acknowledged after the command's start.

**Test.** `known_issue_copy_lacks_an_unreserved_predecessor_with_a_higher_number`.
