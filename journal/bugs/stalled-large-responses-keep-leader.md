# A node whose large responses from the store stall keeps the leadership and its clients

Open. Found by the `orders` tester, a model: `orders/leader_without_large_responses_is_kept`. Release 0.3.0 has it too.

**How it showed.** A proxy stalled one node's responses of over 1,400 bytes. As leader, it committed 0 of 20 writes of uncached rows in 200 s, and was ready. As a follower, it kept clients whose reads timed out.

**Cause.** The probe of tables reads an absent object, and the floor is small, so both succeed.

**Not fixed.** No fix was built. Reading 4 KiB of a stored table in the existing probe would make every node unready if that object, or every large response, stalls for all nodes.
The read needs a probe kind of its own that does not decide readiness, and that a follower repeats before it takes over.

**Test.** `known_issue_leader_that_can_read_only_absent_tables_is_replaced`.
