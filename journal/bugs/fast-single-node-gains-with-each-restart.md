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

**Test.** `drift_does_not_add_up_over_restarts_of_a_fast_single_node`, the former expected failure, with two shorter terms added. In the script, the lead now stays within 0.8 s.

**Cost.** No request. A single node with terms below 4 s now follows a slow store clock, or a backward step of it by up to 3 s, as one with longer terms did.

## After a step, and with slow start-up probes

The first fix left two cases, which its author, a model, had listed.

**Cause.** Each start took the whole lead for a step anew, including the drift of the last term. A slow probe hid the drift of a downtime, which the next start then took for a step, or it lost seconds of the downtime.

**Fix.**
- The lease carries the lead that counts as a step, as the difference of its log time and its store time. The second bit of `renewed_at` says so. A starting node gives up only what exceeds it.
- If the probe could hide a lead above the skew, and the last leader followed the store, the first renewal takes a sample.
- On the same boot, the downtime is at least 7/8 of what the monotonic clock shows.
- The start-up check has two samples, and used the first that took at most 3 s. If that took over 1 s, it now uses the faster.

| Term, downtime; +8%, 25 restarts, 6 seeds; one probe in four takes up to 3 s | Gain before | After |
|---|---|---|
| 3 s, 5 s | -2.7 to 1.2 s | -0.1 to 1.2 s |
| 3 s, 20 s | -3.1 to 1.2 s | -1.5 to 1.2 s |
| 3 s, 40 s | -3.1 to 1.2 s | -2.8 to 1.1 s |
| 3 s, 0 s, after 100 s without GETs | 0 to 6.1 s | 0 to 1.8 s |
| 2 s, 5 s, after the same | -2.0 to 11.9 s | 0 to 2.5 s |
| 3 s, 40 s, after the same | -0.2 to 9.0 s | 0 to 6.9 s |

A right machine stayed within 0.1 s before and after, with a right store clock and with steps of it by -3.5 s, -6 s and a day in each direction.

**Tried and failed.** The first two parts alone lost up to 2.0 s with downtimes of 5 s, because each slow probe counted with the lower end of its range.

**What cannot be fixed.** One restart is only as exact as its faster probe, as the guarantees say. A PUT of 3 s that lands at its end under a fast machine gives the same readings as one that lands at its start under a right machine,
after a downtime that is 3 s longer. Likewise, the first restart after a period without GETs has no sample that separates a step of the store's clock from drift. It keeps the drift of its own downtime and the width of its probe.
That sum matches the last row; the single restarts of that row were not traced.

**Tests.** `drift_does_not_add_up_over_restarts_after_a_lead_that_counts_as_a_step`, which fails without the first or the third part; `drift_does_not_add_up_over_restarts_with_slow_probes`;
`the_probe_reads_the_store_clock_from_its_fastest_put`.

**Cost.** One GET comes up to 4 s earlier after a slow start. The lease keeps its layout. In a lease of an earlier release the new bit is arbitrary, and can only reduce one correction.
