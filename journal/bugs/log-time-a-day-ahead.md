# Two seeds in which the store's clock steps by a day while the database is created

Found by seeds 120000000 to 120099999, of which the other 99,998 pass. **Not fixed, and traced only as far as the faults.**

| Seed | Faults | Violation |
|---|---|---|
| 120008041 | One node. The store's clock starts a day ahead, is 2 s ahead from 0.05 s, before the first claim, and later a day ahead again | A time a day ahead of true time is accepted, and omits a batch |
| 120083721 | Four nodes at cluster version 4. The store's clock starts a day behind, and is right from 0.15 s, before the first claim | A batch's log time is a day ahead, so rows can expire early |

A real node does not create a database while its clock and the store's differ by over 2 s. The simulation starts after that check, so a real cluster may need a step just after it.
A guess for both: a node's estimate comes from a sample before the step, and the empty log has no record to which it could return.

**Tests.** `known_issue_time_omits_a_batch_after_a_clock_was_a_day_ahead` and `known_issue_log_time_steps_a_day_ahead`. They replay the seeds, so write directed tests before a change moves the random numbers.
