# Client protocol 4, and scans that filter on the node

## Problem

Releases 0.3.0 and 0.4.0 both said version 3, so each addition hid in an existing field: two probes were listings of no conflicts, a route also meant
"send results" or "never stored", a table's name carried a position, and clients compared the text of four denials and three timeouts.
An abort could not say both of its route's meanings, so its first attempt on each connection was refused whenever the inbox was damaged.

## Options

| Option | Result |
|---|---|
| A second set of message types for version 3 | Not built. Each nested type that differs needs a copy of all types around it: nine enums and structs |
| Keep the old variants beside new ones | Not built. Every exhaustive match keeps a dead arm, and a scan with a filter would be a second variant that each barrier, rights and history rule must remember |
| One set of types, and an adapter on bytes | Chosen. Each new field is the last of its message, or at an offset that one tuple decodes. `wire/v3/tests.rs` spells out the old layouts in primitive types |

A pinned index is the only changed submission. Followers forward submissions and store them in the inbox as bytes, so ingress converts it back while the
cluster version is 4, and `EncodedSubmission::decode` reads the old form for good.

Two values still hide in a rejection: an exhausted pool is `RowAbsent` with an empty key, and a used key is `RangeChanged` with no table. Both are stored in
that form, and `FailureReason` is matched exhaustively by users' programs. `FailedCheck::is_exhausted` and `is_key_used` are the only readers.

## The start of a watch

`slotdb watch` must print no change that a client had read, and must skip none that is sent later, also while writes stall.

| Option | Result |
|---|---|
| The position of a strong listing of tables | Prints a change that a follower had read from the bucket |
| A strong snapshot | Exits in a stall. With retries, it skips the writes that are sent during the stall |
| The end of the batches in flight | Not built alone: a successor can give those positions to later writes, which would be skipped |
| That end with its running hash, confirmed once it is decided; otherwise the committed position | Prints an earlier batch in flight, which a follower had read, if a successor discards only a later one |
| The end and hash of each batch in flight; the start is the last that commits | Chosen: `Query::WrittenHeads`, then `Query::IsCommitted` |

A barrier of peer protocol 5 lists those batches. A node or leader of 0.4.0 does not, so the watch then takes a strong snapshot, and prints its start only once writes
commit. A node that no longer has the batch in memory answers `IsCommitted` from the history. Answering no printed old changes, and refusing ended the watch.

A running watch also exited in a stall that outlasted its timeout, because a leader with a batch in flight is not known to be fresh. Repeating its read while a
strong read showed no later commit was not enough: a leader whose window of slots is full has no slot to probe, and serves no strong read. The watch now waits while a node
answers a status request. The tests are in `current_position.rs` of `slotdb-cli`.

## Scans

A selection is a field of `Query::Scan`, so barriers, rights, history and read-your-writes apply unchanged. An operand is parsed once for a page; parsing it for
each row would let a 64 KiB operand cost gigabytes on a page of small rows. A split takes the samples that compaction already stores, and moves each to the
next live key, so that it shows no deleted key and each bound is a key in every client.

An index scan of 50,000 of 1,000,000 rows of 270 bytes touches almost every block of the table. On the emulator without latency, from a cold node, one run each:

| Version | GETs with a cache of 2,048 MiB | With 32 MiB |
|---|---|---|
| 0.4.0 | 17,272 | 20,976 |
| The keys of each group sorted | 17,814 | 21,933 |
| Also neighbouring blocks read together, and each row taken while its block is cached | 342 | 8,363 |

Sorting alone was a wrong guess: concurrent misses of one block already shared a request. The small cache probably evicts blocks before their rows are taken; that was not traced.
On the same rows, with a warm cache, the dev profile and a loaded machine, a count took 0.15 to 0.21 s and an unindexed search 1.6 to 1.9 s.
Eight parts of a split had 118,000 to 134,000 rows. The tests are in `large_scans.rs` of `slotdb-store`.
