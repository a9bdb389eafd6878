# A purge never finished while a low key was rewritten

Found by the fixed simulation seed 1505, in which log time closes a lead of a day, so the idle leader logs a clock record every few seconds.

**Cause.** A step of reclamation starts at the first key of all tables that are due. The clock record's table has a low key and was due by age before each step,
so no step reached the tables that the purge waited for. The purge stayed in `Compacting`, and retained every checkpoint.

**Fix.** `find_aged_span` takes the tables that a purge waits for first. Only that seed tests it.

**The oracle.** The seed then failed in another way. Such a database publishes a checkpoint every 5 s, so at each poll a compaction had uploaded a table that no checkpoint listed yet.
The erasure check now ignores the tables of the generation after the newest checkpoint. It does so only once every retained checkpoint has passed, and those tables are derived from them. Its time limit is unchanged.

**Not fixed.** By the code, the same steps can also starve tables that are due by age alone, if they are far from the rewritten key. An idle database also keeps writing checkpoints while a lag closes.
