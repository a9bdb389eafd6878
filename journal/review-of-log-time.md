# An independent check of the clock record

A model that wrote none of [that change](clock-record.md) ran it on real processes, and compared its tests with `c140838` and `fad6f5e`.

## Real processes

Clients took holds with TTLs of 4 to 25 s and inserted into a normal and a direct table. Each hold's end, 25 reads as of a time and up to 3 restores were then compared with the clients' clock.

| Scenarios | Result |
|---|---|
| Right clocks: failovers, reboots, a slow store, a slow start, outages, zonal buckets, pauses, a cut-over, `dev`, `memory`, upgrades and rollbacks | No early expiry, no wrong selection and no refusal |
| Steps of a wall clock or the store's, drift of 10%, a `Date` that alternates by 1 or 2 s | At most 1.1 s early. An accepted time was at most 1.9 s off |
| Idle for 30 s, one and three nodes | 196 and 205 requests; release 0.4.0 sent 206 and 209 |
| A pause of 4.5 s in a zonal takeover, with right clocks | **A TTL started 11.9 s before its write was sent**, at the last batch's time |
| A follower that is paused while release 0.4.0 stores a lag | **A time selected writes that started 12 s later**, also in a restore after the raise |
| Restarts between two machines 0.9 s apart; a store 1.5 s behind at creation | Lags of 3.2 and 2.4 s, so times were refused |
| A copy as of a time at which a single node's wall clock was 30 s ahead | Its first leader lags by 30 s. It takes the correction for a backward step during the downtime, as a restart would |

Reading the code found the two wrong answers; no general scenario did. The first attempt at the pause passed, because a regional takeover sends its claim at once.
Its test in the simulation passed too, since the oracle compared log time with a write's start only at the end of a run. It now does for every batch.
That showed one more case: after a pause that stops the monotonic clock, a takeover's listing of the inbox gave later writes a time 5 s early.

## The changed checks

| Check | Verdict |
|---|---|
| The lead of log time | As strict as `c140838`: 100 ms, 5 s and 20 s, without the 1% of `fad6f5e` |
| The lag of log time | As strict as `fad6f5e`, and stricter than `c140838` for a start on the lease's boot |
| An accepted time | New. With a wrong clock it allows 5 or 20 s, which exceeds the guarantee; `clock::model_tests` has the guarantee's bound |
| A refused time | Stricter than both. `c140838` accepted any error, and `fad6f5e` a wrong clock at any time of the run. A client no longer retries a provisional refusal, so only directed tests show that one ends |
| The passing tests of `sim/clocks.rs` | The same seeds, faults and limits, less the faults of objects that no longer exist. The test of clock probes went with them |
| Six expected failures | They pass with their limits. Those that differed only by a removed object are merged into their siblings |
| Five expected failures that now assert a late expiry | Accepted: each bounds the lag by the fault, and requires the refusal. The slow machine that starts first has one term instead of 30, since its lag grows with each |
| The test that the nodes of one machine have one vote | **Deleted, although the rule remains**, and each simulated node has a machine of its own. `only_other_machines_vote_and_only_while_recent` replaces it |
| The two tests of a slow or hanging GET of `time-lags` | Deleted with that GET. It is back at cluster version 4, where no test delays it |
| `unrecorded_periods.rs` | Weaker at cluster version 4: three unit tests of the conversion replace its scripted nodes. Version 5 has no such period |
