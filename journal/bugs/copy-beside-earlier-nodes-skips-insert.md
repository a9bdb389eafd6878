# A copy beside nodes of 0.3.0 had a stored insert without an earlier one

Found by the `replicas` tester, a model: `replicas/copy_beside_earlier_nodes_skips_insert`. The [fix for paged listings](copy-of-paged-inbox-skips-insert.md) caused it.

**How it showed.** The log stalled, and two nodes acknowledged one insert each between the command's two listings. The backup had only the second.

**Cause.** The second pass read the unreserved objects up to the highest number that the first had found. Those numbers order the writes of two nodes only if they are over 1 s apart.
It also read every reserved object, without the unreserved ones that preceded it.

**Fix.** Once an unreserved object is found, the next listing of one page is read whole. Later passes read only the lower numbers of a reserved term.
A backup as the source keeps the rule by numbers, since an increment writes its objects in that order.

**Still open.** With 1,000 objects or more, the rule by numbers still applies. Without a recorded order or a snapshot, only a pass that finds nothing new shows that no predecessor is missing,
and none does under continuous inserts. By the code, a leader of 0.3.0 can also log the later insert first. Both inserts are then acknowledged after the command's start.

**Tests.** `a_copy_has_an_unreserved_predecessor_with_a_higher_number_and_ends`, which failed without the fix, and `known_issue_copy_of_a_paged_inbox_lacks_an_unreserved_predecessor_with_a_higher_number`.
`a_copy_has_the_predecessors_of_an_unreserved_write_and_ends` expected a reserved insert without the unreserved one beside it. It keeps that expectation, and now has the 1,000 objects of a paged listing.

**Cost.** With unreserved objects, one GET and usually one more listing. If a store's single page is no snapshot, a write that lands during that request can be copied without a predecessor that also did.
That includes an unacknowledged write that a current node has queued without a leader, which the rule by numbers covered.
