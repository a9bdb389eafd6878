# One machine with a fast clock expired rows early

Found by the `upgrade` tester, a model. Script: `upgrade/fast_node_clock_expires_rows_early`.

**How it showed.** With the leader's machine 8% fast, and two followers and the store right, a hold of 120 s ended after 111 s.

**Cause.** Log time followed the median of the leader's monotonic clock, its wall clock and the store's clock. A frequency error changes the
first two alike, so one machine had two votes of three.

**Fix.** The leader reads each follower's monotonic clock once a second, and corrects log time by the machines' median drift if the store's
clock admits it (`clock_votes.rs`). It asks with the existing `RequestLogTime`, which a released follower ignores, and only the answer is a
new message. Not built: using the times in the followers' own messages, which have no bound on their delay, so that a queue looks like a
slow clock; and a vote of the followers alone, in which two followers on one wrong machine would win. A single node has no third vote. It reads the
store's clock every 4 s and follows the slower of the two, so that no hold ends early (`single_node_with_a_fast_clock_expires_no_row_early`).
A slow machine beside a right store gives the same readings as a right machine beside a fast store, so no rule is right in both cases, and rows then
expire late (`known_issue_single_node_with_a_slow_clock_expires_rows_late`). The price is a GET every 4 s, and that a slow store clock now delays a single node.

**Test.** `machine_with_a_wrong_clock_rate_moves_no_expiry_by_more_than_the_skew`. With an error of 8%, log time stayed within a range of
0.7 s on three or four simulated nodes, and of 1.4 s on two.

**Cost.** Two more peer messages a second for each follower, one GET of the lease for each leadership, and up to one a second while clocks
disagree. Not timed.
