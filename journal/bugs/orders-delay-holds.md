# Orders from thousands of connections delayed holds by seconds (4.5, loops L3 and L4)

Found by a tester, a model, and by reading the code.

**How it showed.** At twice the capacity of the nodes' cores or links, holds took 2 to 10 s at p99, and some ended with an unknown outcome.

**Causes and fixes.** The [design](../admission.md) has the measurements.

| Cause | Fix | Test |
|---|---|---|
| Each flow could always send one write | Windows for all connections of a node, before segments | `overload_from_thousands_of_connections_keeps_the_bottleneck_busy_and_short_and_leaves_no_backlog`, `hold_passes_the_orders_that_wait_although_each_is_the_only_one_of_its_connection` |
| A new connection sent its backlog with the initial credit, and large orders passed any limit | The client keeps a low limit, and counts smaller orders | `low_limit_outlasts_its_connection_and_ends_if_the_next_node_sends_none`, `large_bulk_write_takes_its_turn_among_smaller_ones` |
| The leader's arrivals and load permits were in arrival order, and waits for loads lowered no limit | Holds pass forwarded orders, but no inbox object | `hold_passes_a_backlog_of_forwarded_orders_but_no_inbox_object`, `hold_passes_the_orders_that_wait_for_their_loads_and_the_leader_learns_of_the_wait` |
| One expired segment, or one overflow, made every node resend everything | An attempt with a new segment is no copy. After an overflow, only what stays unanswered for 250 ms is resent | `copy_with_a_new_segment_is_not_merged_into_an_expired_one`, `new_resend_token_repeats_only_the_earlier_writes_that_stay_unanswered` |
| A timeout started at the node's thread, and one live write kept a group for its segment | It starts when the frame is decoded, and a write without a caller is not sent on | `timeout_counts_from_the_read_of_the_socket`, `order_of_a_closed_connection_leaves_its_room_to_the_next_that_has_a_caller` |

**Cost.** Near the capacity, orders can wait or be refused that would have been answered late, together with late holds.

**Open.** Only the leader's queues lower the limit, so a node's own cores or link still delay holds by seconds. A limit of each node's own was built and removed; no expected failure shows this, only the cases `overload-*`. The orders that wait in clients outlast it: `known_issue_backlog_of_half_the_default_timeout_ends_within_five_seconds`.
