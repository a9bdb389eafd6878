# Other reads of the past discarded the progress of a large one

Found by the `indexes` tester, a model: `indexes/small_past_reads_starve_large_one`.

**How it showed.** A read whose replay took 58 s succeeded on its sixth attempt. Beside one small read a second, all 14 attempts timed out.

**Cause.** A replay above 512 MiB stayed in the cache only while it was the most recently used. Two more evictions had the same effect: a third part evicted an unfinished one,
and a replay counted as unused 20 s after its read had started.

**Fix.** The permit for growing belongs to the replay or part, not to the read, so it lasts through a timeout. Neither its holder nor a replay that a read is extending is evicted, except by a purge.

**Tests.** `small_reads_keep_the_progress_of_a_large_one`, `concurrent_oversized_reads_finish_when_they_are_repeated` and `a_running_replay_is_not_evicted_as_unused`. They failed on the earlier code
with its two size limits scaled down. Delayed GETs did not work as their source of time: the archive's cache hid the lost progress, and a scan of unarchived slots always starts at the checkpoint.

**Cost.** After a large read is abandoned, other large reads wait for about 20 s. The cache can hold 512 MiB beside its one large replay.
