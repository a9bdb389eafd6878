# A fast single node gained on real time with each restart

Found by the `timers` tester, a model: `timers/fast_leader_gains_with_each_restart`. That script was lost; `fast_single_node_gains_with_each_restart` replaces it.

**How it showed.** A node that was 8% fast restarted every 2.5 s. After 25 terms, log time led by 5.3 s, and holds ended that much early.

**Cause.** A leader without voters reads the store's clock after 4 s. Each term ended earlier, and the lease carried its drift into the next.

**Fix.** The lease is a sample already: it has a log time, and the store's clock as its modification time. A starting node gives up the lead that this or its own probe shows.
A lead of over 2 s in the lease is a step, as in any sample. A lead that only the probe shows counts if an eighth of the downtime explains it.
The rule applies only if the last leader itself followed the store. The lowest bit of `renewed_at` says so, because 0.3.0 cannot decode a longer lease.
The bit is arbitrary in a lease of 0.3.0 or of a candidate, which can delay expiry once, by what a sample may.

| Term, downtime; +8%, 25 restarts, 20 seeds | Highest lead before | After |
|---|---|---|
| 1 s, 0 s | 2.1 s | 0.6 s |
| 3 s, 0 s | 6.1 s | 1.1 s |
| 3 s, 5 s | over 9 s | 1.2 s |
| 3 s, 20 s | 7.2 s | 1.2 s |

**Tried and failed.** The first version gave up any lead of up to 2 s that the probe showed, and its bit said only whether there were voters.
It followed a step of the store's clock by -3.5 s (`restarts_of_a_single_node_do_not_take_a_step_of_the_store_clock_for_drift`).

**Not built.** A sample at the first renewal. Its correction reaches the lease only with the second, and a restarted cluster would follow a slow store before its followers have joined.

**What remains.** The downtime of a wrong machine is only as exact as its start-up probes. With one probe in four taking up to 3 s, and downtimes of 40 s, log time lagged by up to 6.9 s (5.1 s before),
and the fast machine then closed up to 4.7 s of that (4.1 s before). A node that has taken a lead for a step, as after a restart from a period without GETs, still gains with each restart,
since the lease has no room for the size of that lead. That follows from the code, and was not run.

**Test.** `drift_does_not_add_up_over_restarts_of_a_fast_single_node`, the former expected failure, with two shorter terms added. In the script, the lead now stays within 0.8 s.

**Cost.** No request. A single node with terms below 4 s now follows a slow store clock, or a backward step of it by up to 3 s, as one with longer terms did.
