# The write path of the national on-sale

## One write

By reading the code, for a client of a follower. Each hop is shared by the writes of about a millisecond.

| | A hold | An order |
|---|---|---|
| Thread hops to the slot's PUT | 9: connection, `node`, link, the leader's link, `node`, `sequence`, worker, `sequence`, `node`, `commit` | 4 more: `segment`, `node`, `storage`, `node` |
| Hops to the verdict | 5: `node`, link, the follower's link, `node`, connection | The same |
| JSON scans | 1, to validate | 2: to validate, and for the index keys |
| Decodings of the submission | 2 | 2; it was 3 |
| Copies of the value | | 4 on its node: from the frame, into a block, by LZ4, into the object |
| On every node | Decompression, a hash and an index slot for each key, and the writer's record | The same for 3 keys |

At scale 1 the threads `node`, `sequence`, `evaluate`, `commit` and `segment` take about 4 cores in all, and none is above 0.55. Their profiles are cache misses: 10,000 writers leave no
writer's record, account or pending page in a cache. Hold latency was limited by [the slot policy](slot-size.md), not by these cores.

## Changes

They were timed together, in one pair of runs of the writes alone: the leader's `commit` threads and workers went from 1.55 to 1.37 cores at four times the slots, and a follower's `node` thread from 0.50 to 0.40.
The figures for each are thousandths of a core over all nodes, from one profile before and one after on a busy machine.

| Change | Symbols | Before | After |
|---|---|---|---|
| An account has 3 cache lines, not 11 | `poll_released`, `open_account`, `release_usages` | 147 | 78 |
| A batch prefetches its writers' records | `apply_batch`, `make_mut`, `prefetch_writers` on `node` | 255 | 129, and at most 37 in inlined iterators |
| A new insert with a reference gets its entry from the forwarded bytes; jobs run on the last idle thread | The workers, with the `commit` threads of all nodes | 1,840 | 1,710, at more slots |
| The log times are shared, not copied after each commit; a segment's submissions share a buffer; a busy node polls once a millisecond; an announced batch wakes nobody | | Not isolated | |
| A rare narrow scan searches a list of key prefixes instead of sorting the layer | The `read` threads, for 60 index lookups a second | 900 | Not measured |

With 300,000 orders a second, the workers and `commit` threads of the leader went from 2.09 to 1.55 cores.

- **Hedging a segment at its 90th percentile.** Order p99 at scale 0.55 is 169 ms. It was 197 without reads and watches, when commits were also 5 ms slower.
- **Confirmations were paced twice,** by their node's budget and by the leader, since half exceed 4 KiB. When commits slowed, they got 8 MB/s with pauses. At scale 1 their p99 was 5,758 ms beside holds of 615; it is now that of the holds.

## Wrong guesses

- That rejections wait for their rows: granted and rejected holds have the same p99.
- That the log's bytes must shrink: it has 14 MB/s, which the store commits in 31 / 44 ms.

## Open

- A million small writes a second take 17 µs each, against a target of 10. The leader's workers take 3 cores, flushes 3, and each `node` thread 0.7.
- The largest cost of a worker is the lookup of each new key in the filter of every run.
- With indexes and idempotency keys at 400,000 writes/s, one run answered 316,000 and refused 228,000 writes; one run before these changes and those of the cache answered 395,000. The cause is not known. One node did all flushing.
