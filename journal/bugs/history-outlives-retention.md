# History outlived its retention after a purge or a lower setting

Found by the `recovery` and `operator` testers, both models: `recovery/lowered_retention_keeps_history` and `operator/purge_doubles_retention`.

**How it showed.** With a retention of 120 s, a value that was overwritten 235 s earlier was readable after `purge --before-position`. Lowering the retention
had a like effect.

**Cause.** The history can start only at a checkpoint. A purge, an upgrade and thinning under a longer retention all leave gaps of more than an eighth of the
retention, and the first checkpoint stayed until the second had expired.

**Fix.** Once the start of the retention is a sixteenth of it into such a gap, the purge's base job writes a checkpoint there, which becomes the first. The
archive object that it lies in is copied when it is installed, since a merge may replace that object while the job runs. Refusing older reads by time alone
would have left the values in the bucket.

The first version failed seeds 1505 and 2045: an idle database took 4 minutes to include a base, and as long again to collect one that had become obsolete.
Checkpoints now follow each other within 5 s while a base is due or has a job.

**Test.** `history_keeps_its_length_after_a_purge_that_gives_up_none` and `history_is_cut_to_a_lowered_retention`.

**Cost.** Up to 16 rewrites of the tables, and one replay of the gap's log, spread over a retention. Not timed. The older history stays readable until the first
of them ends.
