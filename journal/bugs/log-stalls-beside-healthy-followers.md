# The log stalled although a follower could write (5.4)

Found by a tester, a model.

**How it showed.** Nothing committed for as long as the fault lasted, in two cases. The connections that the leader had dialled went silent, those to the store and those to its followers. Or PUTs failed on the leader and its three oldest followers, in a cluster of seven.

**Cause.** A follower took over only if the leader had no peer at all, and the leader tried only three. A request connection had no timeout, and the timeout of a forwarded request counted as a sign that the peer was reachable.

**Fix.** While the log stalls, each follower either carries the requests or may lead.

- Every member is a route. The first three keep their order, and the budget for repeats is unchanged.
- A request connection sends an empty `Echo`, which 0.5.0 answers, and closes after 2 s of silence. Its handshake has the same limit. The accepting side already had TCP keepalive.
- `has_peer_route` in a heartbeat is false for a follower that a request has failed to reach during the current stall. That follower takes over by the existing rule, also one of 0.5.0.
- The same holds for a class of reads that no route has answered for the silence limit. The first version lacked this, and a tester's script of random faults with real processes showed it.
- A drained follower takes over in its turn, and one some of whose requests fail after two silence limits. A leader that was blocked ranks last for 30 s, so a drained successor does not keep handing back to it. In one simulated run, it handed over twice before it stayed.

**Not built.** A takeover after any long stall: in an outage of every node, the candidates' fences would land at its end and depose a healthy leader. Request connections that the follower dials: they need a new message, and the takeover needs none.

**Tests.** The simulation's module `progress`. Without the fix, 5 of 12, 8 of 12 and 1 of 40 seeds of its three tests of stalls fail. With it, the drawn faults on 3 to 12 nodes stall the log for 0.8 s at the median, 4.9 s at p99 and 10.3 s at most, in 1,500 seeds.
The simulation models the connection's timeout. `silent_peer_fails_the_requests_although_each_is_cancelled_before_the_timeout` runs the real one.

**Cost.** In an outage of the store, a node dials every member and not three. A pause of a peer for over 2 s fails its jobs and reads, which are repeated elsewhere.

**Left.** Followers past rank 62 are no routes. [A node without a link to the leader](blocked-leader-beside-cut-off-node.md) needed another fix.
