# Hedges of segments filled a slow link (4.9)

Found by the `stress` tester, a model: the last step of `stress/checkpoint_on_slow_link_never_finishes`.

**How it showed.** At 100 Mbit/s, twelve concurrent writes of 1 MB timed out. In a shorter run, 48 such writes uploaded 124 MiB: 74 in segments and 50 in slots.

**Cause.** PUTs that share a link are all late. Each was hedged, and after two attempts its write also went inline.

**Fix.** Segments use the slots' `HedgeLimiter`: those that no later PUT has overtaken share one hedge, and the fallback waits for it too. Only a PUT within its own hedge delay counts as overtaking.

**Test.** `segments_that_wait_for_a_slow_link_share_their_hedges`.

**Cost.** If every PUT of a segment hangs on every route, most writes go inline only after two timeouts of about 3 s, by the code, instead of after three hedge delays.
