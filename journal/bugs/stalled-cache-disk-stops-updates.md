# A stalled cache disk on the leader stopped updates

Found by a tester, a model.

**How it showed.** With reads and writes of the leader's cache file blocked, updates of checkpointed rows ended as unknown for the 45 s measured. On a follower, some gets timed out.

**Cause.** A read waited for the disk without a limit before it asked the bucket. Each read and write also took one of the runtime's 512 blocking threads, and the task that follows checkpoints waited for a purge's erasure of the file.

**Fix.** A read that takes 1 s is a miss, and so is every other until it returns. Reads and writes have 64 threads each. An erasure that takes 5 s continues beside the checkpoints, and counts only when it ends.

**Tests.** `stalled_disk_is_bypassed_until_it_answers` and `stalled_erasure_holds_one_thread_and_counts_only_for_its_own_generation`.

**Cost.** One more task for each read that misses the page cache, and for each write; not measured. The reads of a stall's first second wait for up to 1 s.

[A later fix](purge-waits-for-stalled-disk.md) bounded the other waits.
