# Checkpoint duty stayed on a follower that could not write, delete or list

Found by the `limits` and `storage` testers, both models: `limits/checkpoint_duty_refuses_writes` and `storage/checkpointer_without_deletes_keeps_duty`.

**How it showed.** With failing checkpoint PUTs on both followers, a healthy leader refused writes after 92 s. With failing deletes on one follower, `purge` never returned.

**Cause.** The leader saw only whether checkpoints appeared, and waited 60 s for each holder. The holder reported its failures only to its log.

**Fix.** The driver gives the node the result of each write and collection. After 20 s of failures of one of them, the node declines the duty, and the leader passes it on.
A follower without the store is skipped. A node's timeout doubles while the task keeps failing, because each move cancels compactions and the fault may be the store's.
Not chosen: a leader that also writes checkpoints at half its memory limit. It would compete with a healthy checkpointer on a slow link, and does not help with deletes.

**Tests.** `checkpoint_duty_leaves_followers_that_cannot_write_or_delete` and `duty_is_declined_only_for_lasting_failures_and_less_often_each_time`.

**Cost.** One input to the node for each poll, write and collection. Not timed. Each follower that reads the store but cannot write still holds the duty for 20 s.
Later fixes cover [zonal buckets](zonal-collection-failure-keeps-duty.md) and [compactions](failing-compaction-keeps-duty.md).
