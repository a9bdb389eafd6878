# A late pong made thousands of clients reconnect

Part of known bugs 4.1 and 4.5. Found by a model that read the code; the symptom is in [rate limits](../rate-limits.md).

**How it showed.** Three nodes of one core each, scale 0.03, and 3,840 connections of scrapers: holds took 202 / 3,882 ms, and 6,373 writes ended as unknown.

**Cause.** After 100 ms of silence a client closed its connection, resent every request to the next node and reopened its watches. It never saw the late pong, so it could not learn a delay of over 50 ms, and each connection forgot what the previous one had learned.

| Option | Result |
|---|---|
| A longer timeout | Not built. It delays every failover from a paused node |
| Leave once the next node has finished a handshake | Not built. Other threads run handshakes, so an equally busy node would pass |
| Keep the old connection after the move, to learn its delay | Not built. Its node would go on with the resent writes and the watches |
| **Keep the silent connection until the next node answers a ping** | Chosen |

**Fix.** The silent connection keeps its requests and watches, and the next carries only a ping. The first to answer gets the client. The measured delay passes to the next connection. The silent one is closed after 1.65 s in any case, so watches still notice a dead cluster.

**Result.** With the same nodes, only this change gave 166 / 478 and no unknown outcome. One run each, on a busy machine.

| Slowest hold of five pauses, ms | Before | After |
|---|---|---|
| A follower | 147, 151, 160, 177, 189 | 159, 162, 162, 166, 171 |
| The leader | 155, 182, 187, 191, 227 | 174, 180, 185, 208, 466 |

That is one run each at scale 0.03, with the same nodes, on a busy machine. The 466 was not traced. A killed node resets its connections, and that path is unchanged.

**Cost.** One round trip in a failover from a silent node. A cancelled move still costs a handshake; the driver keeps an unfinished one as its attempt for that node, so it can leave one idle connection there.

**Not changed.** One `Unavailable` read still moves its client. Such a node is stale, so its verdicts are late too.

**Tests.** `late_pong_cancels_the_move_and_prevents_the_next`, `silent_connection_ends_with_its_socket_or_after_the_longest_ping_timeout` and `delay_of_pongs_outlasts_its_connection`.
