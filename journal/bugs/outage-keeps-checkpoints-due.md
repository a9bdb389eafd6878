# An outage at the start of the history kept checkpoints due

Read from the code by the `purges` tester, a model; no script. Reproduced with a real checkpointer on a scripted log, where 30 of 30 checkpoints asked for a successor within 5 s.

**How it showed.** While the start of the retention passed through an outage, an idle database would write a checkpoint every 5 s, for up to the whole retention.

**Cause.** [A base](expired-history-stays-readable.md) was due by the age of the first checkpoint. The job found no entry to give up and wrote none, so that age stayed.

**Fix.** The checkpointer remembers the time up to which the job has found no entry, and counts from there. It searches again in each sixteenth of the retention.

**Test.** `an_outage_at_the_start_of_the_history_keeps_no_checkpoint_due`.

**Cost.** None. A new checkpointer repeats the search once.
