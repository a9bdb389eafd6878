# The segment writer: which values leave the log, and what that gains

[The manual](../docs/design/segments.md) describes the result, and [another entry](segments.md) the rules.

## Problem

The slots carry about 150 MB/s, and a hold is fast only while each batch is in many of them. With every order in the log, the national on-sale at scale 0.3 offered 46 MB/s of orders, of which 32 to 35 were served.

## Result

One build of `c284aa99` on 32 idle cores, alternately with and without segments, three runs of 10 s each, with no violation:
`benchmarks/run_cases.py --duration 10 national-0.3 national-0.3:no-segments orders-4kb orders-4kb:no-segments`. Times are in ms. Without segments the leader paces large writes.

| | `national-0.3`: without | With | `orders-4kb`: without | With |
|---|---|---|---|---|
| Answered writes/s | 26,475-26,971 of 28,994 | 28,970-29,011 | 8,749-8,914 of 14,956 | 14,948-14,964 |
| Failed writes | 1,450-4,833 | 0 | 0 | 0 |
| Hold p50 | 44.3-48.2 | 31.5-32.3 | 39.8-40.0 | 24.7-24.8 |
| Hold p99 | 89.9-105 | 42.3-43.0 | 60.3-74.5 | 33.3-33.7 |
| Confirmation p99 | 94.9-200 | 43.2-43.4 | | |
| Order p50 | 46.0-50.2 | 69.6-71.1 | 4,155-4,265 | 63.2-63.6 |
| Order p99 | 9,255-9,458 | 154-156 | 6,119-6,226 | 148-153 |
| PUT and LIST/s | 764-857 | 1,454-1,478 | 722-735 | 1,478-1,487 |
| Node CPU for each write, µs | 464-479 | 410-417 | 475-494 | 261-267 |

The cost is a second PUT in each order's latency, and 500 PUTs a second. The other added requests are slots, which are smaller and so start more often.

## Decisions

These were decided by reasoning. No alternative was built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who divides the budget of 8 MB/s | Each node, by its part of the applied writes, and at least equally. The shares sum to under twice the budget | A grant from the leader needs a message and has no value during a failover. Equal shares alone would send the peak load of one node in nine to segments. One bucket that all nodes debit by the log's size reacts a commit late, so all would send inline at once |
| Orders above the budget | All go to segments, because the bucket is also debited by those that do | An ordinary bucket keeps 8 MB/s inline at any load. That shortens only a few orders, not their p99, and costs the holds copies |
| Confirmations | A bucket of their own with twice the rate, whatever the log carries | Under the design's limit of 15 MB/s on the whole log, references and holds leave nothing at scale 1. Each confirmation would then wait for a second PUT |
| A lone large value | A segment, with no debit | A debit sends the small orders after it to segments for 125 ms |
| Segments that do not land | After two attempts the writes go inline, at most at the node's share | The design had no fallback, so a policy that denies `segments/` would stop every large write. Without the limit, a slow store moves all orders to the leader |
| Too many unflushed values | The writer starts no segment, so the writes keep their credit and wait | A refusal turns a late checkpoint into errors |
| Condition of the PUT | None, since a name has one content | With create-only, a [repeat through a peer](../docs/design/store-routes.md) can fail against the first attempt |
| Latency estimate | One for segments alone | In the node's own, large PUTs would lengthen the timeouts of elections |
| A scan of the slots | It reads up to 256 batches ahead while one waits for its values | A GET for each batch in turn is slower than a log that closes one every millisecond |

## Simulation

A run lasts 3 to 9 s, and a segment 10 s, so few would expire or be collected. Most seeds therefore backdate the names, which leaves 0.5 or 1.5 s and changes no rule.
The 2,100 fixed seeds then wrote 77,360 segments and deleted 56,202, of which 27,660 had no reference. They found no violation in the new code. Rules 1, 8 and 12 have four planted bugs.

## Mistakes

- A filtered scan leaves the references of other keyspaces in a batch, so that a watch of seats fetches no order. Two commands decoded whole entries after such a scan to find the catalog's, and would have panicked. A search for those callers found them before any test.

## Open

- Route `direct` does not use segments, so rules 10 and 11 exist only in the model.
- The inbox has no references. A node without a leader writes its orders inline to the inbox, from which the leader logs them inline.
- A rejection whose row is in an unreadable segment closes its connection, as one whose table is unreadable does.
- Each collection lists `segments/`, which adds 15 requests an hour to an idle database.
