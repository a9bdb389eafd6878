# A second reading of the tests that the work on speed changed

A reader, a model that wrote none of the changes, read every existing test, oracle and simulation setting that changed from `d5c64343` to `be2025d2`, and ran nothing.
`.ci/`, the simulation's oracles, its seeds and the rules of the benchmark's checker are unchanged.

## Weaker

| Check | What it lost | Repair |
|---|---|---|
| `start_uncached_node` in the node's `reads.rs`, `9b4fd857` | `max_staleness` became `TIMEOUT`, for a busy machine. The existing tests of blocked reads no longer require that the node stays current under them | Done: only `reads/turns.rs` sets it |
| `follower_forwards_large_and_small_submissions_of_one_connection_whole`, `b0ffb3e2` | It resends refused writes without a bound, where each had to commit at once. Its stated reason, a node's own credit limit, was removed by `be2025d2` | Done: a client that obeys credit sends them, with no retry. By reading, the raw connection was refused when a busy leader lowered its limit |
| `only_frequent_readers_wait_for_a_turn`, deleted | No test names the classification. `turns.rs` holds the permits, so it does not show that an infrequent reader passes, or that a frequent one ceases to be | In part: `turns.rs` has a connection with one read, which gets no rate limit. Open: a unit test of `ReadTurns::add_read` with 100 and 10 reads, and one more after 2 s |
| `assert_excess_is_refused`, now `assert_blocked_reads_wait` | Waiting is intended. But this was the only assertion that `refusal_count` counts refused reads | Done: asserted in `reads_beyond_the_capacity_of_one_connection_are_refused...` |
| `read_response` in the node's `limits.rs` | It skips every `RateLimits`, so no test requires that a light connection gets none | Done: `turns.rs` asserts that for a light connection |
| `checkpoint_takes_the_values_from_the_memory_of_their_writer`, `e37a2364` | It restarts the second node whenever that leads, which is a retry. The assertions and the timeout are the same | Done, otherwise: the layer is due by its size on both nodes, so the test needs no restart. After a failover the writer itself has the duty |

The test in `turns.rs` was flaky before these repairs: the node closed a connection in 18 of 24 runs, as 12 parallel copies on 2 cores. By reading, a node that evicts its clients
disconnects a writer that has not subscribed. That connection now subscribes as not movable, and 48 of 48 such runs passed. The node evicts because its log has stalled for 2 s, as a trace of such a run showed, and that is intended.
Answering its GETs of tables changed nothing. Why the PUT waited that long, on a sixth of a core, was not traced.

## Changed with the behaviour

| Check | Change |
|---|---|
| Reads beyond the node's capacity, `FairPermits`, cancelled reads | Reads wait instead of being refused at 4,096, and 1,536 start instead of 2,048 |
| The client's rate limits, and the tests of `ShareControl` | The limit of bulk writes and the controller are gone. A limited client waits up to 1,650 ms instead of 400, but 100 ms with a hold in flight |
| `write_waits_only_for_answers_to_its_own_connection...` | Another connection's large write now waits at a full window, which a new test asserts. The promise that a write never waits for another flow is gone |
| `late_thread_limits_the_heaviest_writer_until_the_load_ends`, deleted | Nothing limits orders that saturate a node's own threads any more, as `--rate-limits` did. That is a known issue with benchmark cases, but without an expected failure. The model in `overload_tests.rs` now has the leader as its bottleneck |
| The client's `Scenario` | It answers the first ping of a replacement connection. New tests cover a late pong and none |
| `node_that_may_have_missed_a_purge...` | It keeps its assertion for a node without a leader. The old scenario is a new test, in which the node answers only once it is current |
| The segment model | `may_be_marked` allows a marker beside a silent writer's copy, only under the new bound `has_silent_writer`. It has two new planted bugs |
| Segment tests with `WITHOUT_FALLBACK` | Their assertions are the same. The simulation and the audit keep the fallback |
| A mirror's lost values, the forced removal, a named token on a mirror | Each needs a further step to reach its old state, and the new behaviour has its own assertion. The token's test adds clock skew, and now writes until the token is served |
| Job slots, the expired segment's copy, the one-column import, the cut-over's table name, the range index, the filters' cache | As strict or stricter |

Two expected failures about lost segments now pass, and each has a narrower successor. The first now uses values of 256 bytes: a shorter marker has no location, so the old value `10` would not be recovered. Default settings put no shorter value in a segment.

## The earlier repairs

All three restore what they claim.

- `e7ded997` restores the draw exactly, and limits the oracle's exemption to a replaced mirror. The floor for "a promotion before any revocation" now applies to runs with a forced pause, and no longer to the random draw.
- `f7009fb9` restores the clients of 0.4.0, in one of the three modes, and both cases of the links.
- `3533f28d` restores the planted bug and the second promoter's write.
