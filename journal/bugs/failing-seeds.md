# Two simulation seeds failed

Found by a developer, a model, among the seeds 80000000 to 80099999 on `70e1bbc`. Both also fail on `de59488`, which passed the 100,000 seeds from 70000000.
Both pass on `0abbef7`, but every change moves the random numbers, so that does not show a regression. Neither loses data or gives a wrong value. No fix was attempted.

| Seed | Violation | What the trace shows | Test |
|---|---|---|---|
| 80015149 | A time is refused although no clock was wrong | The leader stored no reading for over 16 s. The guarantees allow that refusal after a restart of all nodes; here a detached node took over, as in `partitioned-node-invalidates-times.md` | `known_issue_time_is_refused_although_no_clock_was_wrong` |
| 80061766 | A client has no success for 38 s | Many requests of its follower fail, and that node refuses each write for the size of its state. The client stays there. The cause was not traced | `known_issue_client_stays_on_a_follower_that_refuses_its_writes` |

## Seed 80061766 (fixed)

Node 2 could not PUT, had the smallest memory limit, and had checkpoint duty from 9.1 s. It would have given that up after 20 s of failures. At 28.6 s the standby took over,
node 2 was without the duty for a moment, which reset those 20 s, and the new leader gave it the duty again. So no checkpoint freed its memory within the 38 s of the check. A takeover every 20 s would have stopped checkpoints for good.

The failed time now adds up until the task succeeds or a checkpoint is published. With only that change on `fad6f5e`, the seed passes, and the duty moves at 30.2 s. The test is `takeovers_do_not_restart_the_timeout`.

Later changes moved the random numbers, so neither seed shows its failure any more, and both expected failures are deleted.
