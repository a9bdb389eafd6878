# A store with a low request rate stopped all commits

Found by a developer, a model, from a failure of `.ci/stores` on [Azurite](azurite-accepts-no-connections.md). Two causes are fixed, and a third is open.

**How it showed.** The on-sale of `.ci/stores` (three nodes, 1,000 writes/s, about 100 PUTs/s) ran on the emulator behind a proxy that serves requests in order at a fixed rate.
At 150 a second, the queue passed the request timeout of 3 s and stayed there after the load had ended. Release 0.3.0 passed its one run at that rate, but sends as many HEADs.

**Causes.**

- A standby sent up to 273 HEADs at once to keep connections open. Their number grows with the slots in flight, so the queue of one round started a larger one.
- Each unanswered PUT or GET of a slot was hedged on its own, on a fast store after 10 ms and then at least every 160 ms, for as long as it was queued.

**Fix.** A round of HEADs has at most four times as many requests as the previous one had answered within 40 ms of its first response.
`HedgeLimiter` gives one shared backoff to the requests of a stream or of a reader's pass, until a later request is answered. A claim keeps its own hedges.

| Runs that passed, on a loaded machine | Neither fix | Hedges | HEADs | Both |
|---|---|---|---|---|
| 150 requests/s | 0 of 2 | 0 of 1 | 1 of 1 | 1 of 1 |
| 200 requests/s, with the store paused for 2 s | 1 of 2, with a p50 of 10 s | | 0 of 2 | 2 of 2, with a p50 of 0.2 s |
| 150 requests/s, with that pause | 0 of 1 | | 0 of 1 | 0 of 1 |

**Open.** In the last case, probes of the nodes' access took up to 100 requests a second, and the queue needed 20 s to drain.

**Tests.** `slots_in_a_queue_share_their_hedges` (600 PUTs for 60 slots without the fix), `reads_in_a_queue_share_their_hedges` (235 GETs for 64 slots),
and `store_that_serves_300_requests_a_second_gets_small_rounds`.

**Cost.** A new standby needs up to 1 s longer to open all of its connections. On the store model, with seven profiles at four loads, p50 and p99 were unchanged except on `slow` and `degraded`.
On `degraded`, p99 went from 180 to 189 ms at 50 writes/s, and from 210 to 184 ms at 15,000. On `slow` at 15,000, it went from 278 to 338 ms in a run of 24 s,
and from 242-245 to 243-247 ms in three runs of 200 s near that load. Real processes had too little CPU time to compare their p99.

**Tried without gain.** A follower of a slow leader paused after each slow round of reading the log: 4 of 4 runs on Azurite still failed.
