# A late DELETE of an incremental backup removed an insert from another copy

**Found by** a model, from the code, while it fixed [the same mistake with tables](late-delete-of-killed-copy.md). It has no script.

**Symptom.** `backup --incremental` was paused or killed while it deleted an inbox object that the source had folded. The prefix was emptied, and an
older backup, in which that insert was unfolded, was restored into it. The DELETE then removed the insert, and `verify` passed.

**Cause.** Every copy kept the source's names of inbox objects, and a DELETE has no condition.

**Fix.** A copy subtracts 56 bits of its random database id from the node id in each name. That keeps the fold order and the reservation times, and
any release reads such a name. All increments of one backup use the same names, so none deletes an object that a later one needs.

**Also fixed.** An increment wrote reserved objects after the others, although they are folded first. An interruption could so leave a write
without an insert that preceded it. The copy now uses the leader's definition of the fold order.

**Rejected.**

| Option | Reason |
|---|---|
| Delete nothing | Each restore would fold every object that the backup ever saw, one at a time, and a listing ends at 100,000 |
| Empty the object by `If-Match` | S3's ETag is a hash of the contents, so it also matches the other copy's object |
| New names in each run | The objects of an interrupted run and of its predecessor would have no common order |

**Tests.** `an_interrupted_increment_changes_nothing_for_an_older_copy_in_its_prefix`, and `an_interrupted_increment_leaves_a_state_that_the_source_had`,
which now has reserved objects.

**Cost.** No request. The first increment of an earlier release's backup writes its unfolded objects again.
