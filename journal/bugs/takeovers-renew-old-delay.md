# Each takeover renewed an old delay, so failovers stayed slow

Found by a developer, a model, in the seeds 184 and 413 of `slotdb-sim stalls`.

**How it showed.** Followers needed up to 2 s to notice a paused leader. In seed 184, one delay of 0.7 s still lengthened the timeouts 40 s later, although it counts for 13 s.

**Cause.** A successor recorded its predecessor's longest delay as a new sample. With a takeover every 13 s it never expired, and the next timeout could double it.

**Fix.** The inherited delay is no sample, and expires 13 s after the node first heard of it.

**Test.** `slow_nodes::takeovers_do_not_renew_an_old_delay` in `slotdb-sim`. Without the fix, its last failover took 440 ms against a limit of 250.

**Result.** Together with the [other changes](faults-on-slow-store-stall-writes.md), 2 of the seeds 0 to 639 stall for over 3.5 s. Before them, 4 did.

**What remains.** Two tests have limits that the documented timeouts can exceed. Shorter timeouts would depose leaders on saturated machines, and were not tried.

| Test | Seeds | Sequence |
|---|---|---|
| `overlapping_faults_stall...` | 404, with 4.1 s | Two leaders time out in quick succession, which raises the tolerance to 2 s |
| `overlapping_faults_stall...` | 498, with 4.3 s | The lease's winner loses its replies, and the healthy node is cut off, so the lease rule runs twice |
| `slow_cluster_replaces...` | 6 of 800 before the fix, with up to 1.58 s | In the traced seed 131, a timeout of 10 s earlier counts as 0.9 s, and frequent delays add 0.6 s |

**Cost.** None in requests.

## Restarts also renewed the delay

Found by a tester, a model, with `inherited_delay_survives_restarts.py`.

**How it showed.** All nodes paused once for 250 ms. The leader was then restarted every 5 s with two nodes, or every 3 s with three. After 50 s the tolerance was still 310 to 330 ms, against 65 to 138 ms in the control. Release 0.3.0 shows it too.

**Cause.** A heartbeat does not carry the age of its delay, so `Timeouts::set_reported_delay` dates it by the first heartbeat that the process receives. Each new process that takes over reports it for another 13 s from then.

**Fix.** Peer protocol 5 has `longest_delay_age` in the heartbeat, and an inherited delay keeps its expiry. A leader of 0.4.0 sends no age, so the old dating applies under it.

**Test.** `timeouts::tests::inherited_delay_expires_while_replaced_leaders_restart` in `slotdb-cluster`. It was an expected failure, with the delay still at 250 ms after 60 s.
