# A node never judged its own access to the store

Found by the `takeover` and `record` testers, both models: `takeover/writers_stay_on_node_without_store`, `record/clients_stay_on_isolated_leader`,
`record/reads_on_node_without_bucket` and `takeover/follower_without_store_runs_out_of_memory`.

**How it showed.** Clients with every address timed out on a node without the store, beside healthy nodes, whether it was a follower, a candidate or a replaced leader.
Such a follower kept its rank and every write, and reached 4,180 MiB after 4,097 MiB of overwrites.

**Cause.** Placement, readiness and rank depended on hearing a leader, although they need the store. Only a checkpoint releases memory, and opening one needs GETs.

**Fix.** One flag, in `own_access.rs`. A failed request or a slow read starts probes, and eight unanswered rounds set it; so does a leader's stalled log. The node then advises `Leave`,
which released clients follow, fails `/readyz`, refuses reads that wait, and reports the loss to a leader that can decode the report. At its memory limit a follower stops applying.
Not chosen: regular probes, which cost requests on every healthy node; and inferring the loss from missing load reports, which a follower that only lags omits too.
Probing only the floor and a table failed 7 of 2,100 seeds, in which a `resolve` stayed on a node without PUTs, listings or slot reads; those kinds are now probed after such a failure.
A lost follower gets the last rank instead of none, so that a fault of all nodes leaves the order of succession intact.

**Tests.** `own_access` in the simulation, and `a_node_without_the_store_is_not_ready_and_does_not_hold_back_the_successor`. The simulation had excused every client that listed a faulty node.
It now requires progress of each client with one healthy address, and no longer allows 67 s for each node without the store.

**Cost.** Two GETs a second while other requests fail or reads are slow, more during a check or after a failed resolve or slot read, and one more timer for each read that does not finish at once. Not timed.
When the store, or only its reads, fail for all nodes, all fail `/readyz`, and clients look for another node every 3 s.

The probes also exposed a flaw in the standby's test of its leader: the leader's failures during a shared outage were weighed against the standby's first successes after it.
That deposed a healthy leader in 2 of 150 seeds of `leader_resumes_at_once_after_an_outage_of_all_nodes`, and in none of 400 since the test starts at the first success.
