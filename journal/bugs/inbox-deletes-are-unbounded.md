# The leader's inbox DELETEs had no bound

Found by the `storage` tester, a model: `storage/inbox_deletes_are_unbounded`.

**How it showed.** While the store did not answer DELETEs, each leader ran out of descriptors and was deposed. With status 503, their rate rose without limit.

**Cause.** Every due DELETE started at once, and each failed one was repeated after a second.

**Fix.** At most 64 are in flight, and a repeat that fails counts as in flight for another second. The leader reserves no keys while 4,096 objects are undeleted, which bounds what a successor must read.

**Test.** `store_that_stalls_or_refuses_every_delete_gets_few_requests`.

**Cost.** Direct inserts take the log while DELETEs keep failing. Not timed.
