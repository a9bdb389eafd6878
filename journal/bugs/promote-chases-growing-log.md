# `promote` did not find the end of a growing log

Found by a tester, a model.

**How it showed.** A planned switch-over of a synchronous mirror at 15,000 writes/s took 13, 35 and 56 s, against 6 s without load. The old primary served meanwhile.

**Cause.** A promoter read the log to its end before it raised a witness, to refuse without a change if the setting permits a loss. A reader finds that end only if it is faster than the writer, and the copy writes up to 500 slots a second.
The check of `--primary-stopped` had the same read.

**Fix.** The first read ends at a slot that the copy has recorded in `resume-slot` after the command started, so it has every earlier `mirror set`. The rest is read after the witnesses have stopped the primary.
Two changes of that record also prove to `--primary-stopped` that a node runs. Whether a promotion is lossless is still decided after the claim.

A wrong guess: the test still timed out, and a pass of the reader was suspected of holding its batches. Truncating passes changed nothing. The reader was simply slower than the log, and needed 50 s for the rest.

**Test.** `promotion_ends_although_the_log_grows_faster_than_it_reads`.

**Cost.** A promoter that is slower than the log reads what it lacks while neither region serves. A leader of 0.5.0 writes no record, so nothing changes beside one.
