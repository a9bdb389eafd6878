# A restore by time lacked an insert that was acknowledged before that time

Read from the code by the model that built [the reservations](../direct-insert-reservations.md); no script. Reproduced in the simulation.

**How it showed.** A leader confirmed an insert and died before its slot landed. The successor logged the insert at its own log time, seconds after the acknowledgement.
`restore --time` and reads as of a time in between lacked the row.

**Cause.** Only the order of the inserts survived their leader, not their time.

**Fix.** The number in a reserved name is the log time of the reservation, which lies between the insert's start and its acknowledgement. In a takeover the scheduler's log time has a limit: first the
time of the log's end, then that of each reserved object as it is folded, or of the start of a listing without reserved objects. The search, or a closed `direct-path`, removes the limit.
The limit also holds for ticks and expiry, since any entry with a later time would push the insert past it.

**Rejected.** Logging inherited inserts at the time of the log's end needs no new name. But after an idle minute, a restore to a time before an insert started would have it.

**Test.** `successor_logs_an_insert_at_a_time_between_its_start_and_its_acknowledgement`. The oracle checks the upper bound in every seed.

**Cost.** The inherited inserts take one batch for each 42 ms over which they were reserved. A read that needs a later log time waits in a takeover as a write of an ordinary table does. Not timed.
