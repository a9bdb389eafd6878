# Writes stopped while one kind of request failed for one node

Found by the simulation: 16 of the seeds 9200000 to 9299999 failed `Progress` on c6dcf2a. All 16 also fail 3% of every node's requests.

## A candidate that cannot read the log (3 seeds)

**How it showed.** In 9237877, 9268600 and 9268928, a node whose GETs of the log failed stayed the candidate for 15 s, and a healthy node kept following it.

**Cause.** Only the rule for a stalled leader covered it. That takes two commit timeouts, and each sporadic error of a follower's probe cost up to four more,
after which the follower needed many more retries of the leader, one in each commit timeout. A candidate that waits for reads stores nothing, so it also keeps
the latency estimate of an earlier slow period.

**Fix.** Failed GETs of the log and the floor count as a failing kind, like those of the inbox. The leader probes such a kind at least every 250 ms.
A follower's round ends once all its probes are answered, and the pause after a failed round starts at that interval and doubles.

**What failed.** Ending a failed round after a store timeout. With a stale estimate of 2.2 s, the test's candidate still stayed for over 9 s.

**Test.** `candidate_whose_reads_fail_after_a_slow_period_is_replaced_among_sporadic_errors`.

**Cost.** Up to four probes a second for each failing kind. Not timed.

## No checkpoint among sporadic errors (13 seeds): the simulation was wrong

**How it showed.** A node with a memory limit of 20,000 bytes refused writes for 38 s. The nodes sent 300 to 1,400 PUTs of tables meanwhile, and published at most one checkpoint.

**Cause.** Simulated tables are as small as 400 bytes, so a checkpoint needs many requests, and one error failed all of it. The product's `ObjectClient` retries each
transient error of these requests, and the simulation, which does not run that client, did not. On c6dcf2a, 9 of the 13 seeds also fail without the fault
of one node, and all 13 pass once the retries are simulated, with no change to the product.

**Change.** In this last phase of a run, a regional request of a load, checkpoint or collection is delayed by the client's backoff instead of failing sporadically. The state
machines still see each error, the lasting fault is never retried away, and earlier phases still fail these requests. The limits are the same.
The phase now also bounds each node's memory, and in one seed of 13 it lasts 20 s, so that nodes that replace each other in turn pass the limit of takeovers.
