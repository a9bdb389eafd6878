# A fast leader was not outvoted while it could not use the lease

Found by the `ledger` tester, a model. Script: `ledger/fast_leader_clock_is_not_outvoted_without_lease`.

**How it showed.** The leader's machine ran fast while the store was down, or while only PUTs or GETs of the lease failed. Holds ended early, although both followers were right.

**Cause.** The vote took effect only with a sample of the store's clock, which needs a PUT and a GET of the lease.

**Fix.** Each follower's vote can slow log time at once, by at most an eighth of the time since its previous vote, so that a suspended follower moves nothing by much.
The next sample confirms or refutes that. A refuted correction is undone by a step of at most 1 s, and the rest at 1%, because a step forward shortens live holds.
Two nodes without the lease are a tie, which the slower clock wins.

**Test.** `fast_leader_is_outvoted_while_it_cannot_read_the_store_clock`, which failed before the fix, and `slow_follower_does_not_move_log_time_forward_after_an_outage`.
The script was lost before the fix, and was not rerun.

**Cost.** With two nodes and no access to the lease, a slow follower now delays expiry. No request or message.
