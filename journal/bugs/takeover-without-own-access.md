# A node replaced a leader although its own reads failed too

Found by a tester, a model, in [the fix of 5.4](blocked-leader-beside-cut-off-node.md). The first case is a regression of it.

**How it showed.**

- GETs of tables failed on all nodes. An idle node without a link deposed the leader that had followers. With a sync mirror, the majority then served no hold for 16.6 s of a 20 s fault.
- Only a node without a link could list the inbox. Each of the other five deposed it as a leader without followers, and was then blocked: 22 takeovers in 100 s, and no hold for 58 s.

**Cause.** The lease rule asked whether the node had seen a failure. A follower never lists, and an idle one reads no table, so it had seen none.

**Fix.** When such a takeover is due, the node first sends the requests itself, once a second until they succeed. It reads `direct-path`, and lists the inbox unless the last leader has closed it.
If the lease says that the leader is blocked, it then reads one byte of a table of its checkpoint. Leases decide no safety rule, so the model is unchanged.

| Rejected, without a measurement | Why |
|---|---|
| The kind of blocked request in the lease | Its two flags have no free combination, and 0.5.0 cannot decode another field |
| A GET of an absent table | It succeeds where only stored objects cannot be read |
| A listing before each replacement of a leader without followers | If listings failed for every node, nobody would replace that leader, and it cannot read the others' writes from the inbox |

**Tests.** `table_fault_of_every_node_beside_a_partition_causes_no_takeover`, which had allowed six takeovers, and `nodes_that_cannot_list_do_not_replace_the_only_node_that_can`, which had five or six in 20 s without the fix.

**Cost.** Such a takeover starts two or three requests later. A takeover from a leader that has stopped is unchanged.

**Limits.** A leader without followers that is blocked stays while no other node can read the tables either. One that is not blocked can be replaced by a node that cannot read them, once in 30 s for each node.
A node that can list but cannot read the tables does not replace a leader that only listings block.
