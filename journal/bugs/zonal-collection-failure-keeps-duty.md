# Checkpoint duty stayed on a node that could not reach the zonal buckets

Found by the `orders` tester, a model: `orders/zonal_collection_keeps_duty`. Release 0.3.0 has it too.

**How it showed.** With a retention of 5 s, a zonal bucket had a deleted value after 520 s, among 4,481 objects. Two of the three nodes could reach it.

**Cause.** Only the regional collector reported its results to the node. The zonal collectors logged theirs.

**Fix.** The collection of each zonal bucket is a task of the duty, and so is the listing of those buckets. Each has its own timeout, so a zone that is down for every node hides no other failure.
The timeout now doubles 16 times instead of 8. Otherwise a lasting outage of a zone would cancel every compaction of over 85 minutes.

**Tests.** `checkpoint_duty_leaves_followers_that_cannot_reach_a_zonal_bucket` failed before. The shared fault is in
`task_that_fails_on_every_node_affects_no_leader_client_or_regional_collection` and `slow_compaction_finishes_while_a_zonal_bucket_fails_for_every_node`.

**Cost.** While no node reaches a zonal bucket, each holds the duty for 20 s of failures, then for 40 s, and so on. A compaction is repeated until one turn is long enough for it.
