# One answered probe made a leader stop reporting its loss of the tables

Found by the `histories` tester, a model. Script: `histories/leader_forgets_lost_tables`.

**How it showed.** GETs of tables stalled for every node. The leader's worked for 0.25 s and stalled again, and the followers' recovered. Writes timed out for about 30 s.

**Cause.** Only the start of a loss counted as a failed GET. One success of the leader's frequent probe ended that failure but not the loss, so no other started.
Likewise, a stalled load stopped requesting checks of the node's access at the first loss, even if that loss ended.

**Fix.** The leader probes for as long as the loss lasts, and a success only restarts the failure timeout. A stalled load requests checks until it ends.

**Test.** `partial_access::leader_without_the_tables_is_replaced_after_one_answered_probe` in `slotdb-sim`, and
`store_access::tests::stalled_read_requests_a_check_again_after_a_loss_has_ended` in `slotdb-node`.

**Cost.** One GET in each interval between probes while the loss lasts.
