# Checkpoint duty stayed on a node whose compactions failed

Found by the `orders` tester, a model: `orders/failing_compaction_keeps_duty`. Release 0.3.0 has it too.

**How it showed.** A follower's proxy refused uploads over 1 MiB. Its checkpoints succeeded, and `purge` was unfinished after 240 s and 38 attempts.

**Cause.** The driver only logged the errors of compactions and of the job that writes a base.

**Fix.** They are a task of the duty. It succeeds only when the work that failed has succeeded. A damaged or missing object is no failure, since every node would find it.
Not chosen: reporting every result of `start_background_work`. That is `Ok` while a retry runs, which would restart the timeout, and on a new holder, which would undo its doubling.

**Tests.** `checkpoint_duty_leaves_followers_whose_compactions_fail` failed before. The shared faults are in
`task_that_fails_on_every_node_affects_no_leader_client_or_regional_collection` and `a_damaged_table_is_no_failure_of_the_checkpointer`.

**Cost.** No request. A node keeps its doubled timeout if another node finishes the work.
