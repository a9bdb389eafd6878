# Two simulation seeds fail (open)

Found by a developer, a model, among the seeds 80000000 to 80099999 on `70e1bbc`. Both also fail on `de59488`, which passed the 100,000 seeds from 70000000.
Both pass on `0abbef7`, but every change moves the random numbers, so that does not show a regression. Neither loses data or gives a wrong value. No fix was attempted.

| Seed | Violation | What the trace shows | Test |
|---|---|---|---|
| 80015149 | A time is refused although no clock was wrong | The leader stored no reading for over 16 s. The guarantees allow that refusal after a restart of all nodes; here a detached node took over, as in `partitioned-node-invalidates-times.md` | `known_issue_time_is_refused_although_no_clock_was_wrong` |
| 80061766 | A client has no success for 38 s | Many requests of its follower fail, and that node refuses each write for the size of its state. The client stays there. The cause was not traced | `known_issue_client_stays_on_a_follower_that_refuses_its_writes` |
