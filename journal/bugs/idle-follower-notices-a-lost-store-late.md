# An idle follower noticed the loss of the store after 30 to 70 s

Found by the `access_fixes` tester, a model. Script: `access_fixes/idle_follower_notices_late`.

**How it showed.** A follower without reads passed `/readyz` for 70 s while its requests hung, and for 30 s while they were refused.

**Cause.** Its only request is the poll of the floor, which reported a failure only after all of its retries.

**Fix.** A poll counts as failed for each second that it runs, which starts a check of the node's access.

**Test.** `an_idle_follower_notices_the_loss_of_the_store_before_its_poll_fails`, which failed before the fix.

**Cost.** Two more GETs for each second of a slow poll. Not timed.
