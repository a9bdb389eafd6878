# Checkpoints stayed behind after an outage, and between kills (4.3)

Found by the `overload` tester, a model: `overload/oldest_flush_runs_last_after_outage`. A reviewer, a model, found the loops L5 and L6 by reading.

**How it showed.** After 35 s of failing table PUTs, no checkpoint came until most of the backlog was flushed. With a leader killed every 5 s, the checkpoint fell 24 s behind within 70 s.

| Cause | Fix | Test |
|---|---|---|
| A failed range got a new job, with the last turn | Flushes are ordered by position, and a failed one keeps its turn until its range has a new job | `no_later_flush_takes_the_slot_of_the_oldest_when_that_fails` |
| Every late job was repeated at once | One of each kind at a time | `one_job_at_a_time_is_repeated_while_all_are_late` |
| Nothing cancelled a former checkpointer | `Output::StopCheckpoints` | `the_jobs_of_a_former_checkpointer_are_cancelled` |
| With that fix, a checkpoint of over 60 s would never end | The leader's timeout doubles, and so does the delay of the stop | `each_holder_of_the_duty_gets_twice_the_time_while_no_checkpoint_is_published` |
| A new checkpointer finished a flush that its predecessor had just published | The plan ends at another node's checkpoint | `the_wait_for_the_first_flush_ends_when_another_node_publishes` |
| The pace followed only the backlog's size, and two flushes finished together | It follows the age too, and flushes download in turn | `backlog_share_of_a_small_backlog_rises_with_its_age`; none for the turns |

The first checkpoint now comes 1.8 s and 2 flushes after the outage. [The design entry](../checkpoint-progress.md) has the runs with kills.

**Cost.** A second faulty checkpointer in a row keeps the duty for 120 s instead of 60, unless it declines it.
