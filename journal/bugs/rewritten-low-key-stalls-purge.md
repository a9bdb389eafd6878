# A purge never finished while a low key was rewritten

Found by the fixed simulation seed 1505, in which log time closes a lead of a day, so the idle leader logs a clock record every few seconds.

**Cause.** A step of reclamation starts at the first key of all tables that are due. The clock record's table has a low key and was due by age before each step,
so no step reached the tables that the purge waited for. The purge stayed in `Compacting`, and retained every checkpoint.

**First fix.** `find_aged_span` took the tables that a purge waits for first. That left the same starvation for tables that are due by age alone, and so delayed erasure without a bound.

**Fix.** A step now always reaches the table that has been due longest. The tables of a purge are due at time 0, so they need no special case.
Starting exactly at that table would take one step for each table if later tables have lower keys. So the span starts at the lowest due table that is less than `step_bytes` before it.
In the tests `a_rewritten_low_key_does_not_starve_*`, removals outlasted all 100 checkpoints before the fix, and outlast fewer than 20 now.

**The oracle.** The seed then failed in another way. Such a database publishes a checkpoint every 5 s, so at each poll a compaction had uploaded a table that no checkpoint listed yet.
The first fix ignored the tables of the generation after the newest checkpoint, so the check no longer found an uncollected orphan there.
It now notes those tables once every other object has passed, and waits until each is published or deleted, within the same time limit.
`an_uncollected_orphan_table_of_the_next_generation_is_caught` shows that it fails.

**Not fixed.** An idle database keeps writing checkpoints while a lag closes.
