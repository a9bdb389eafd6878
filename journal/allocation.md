# Allocation at the leader, and the results of mutations

## Problem

With the search for seats on the client, every buyer picks the same seats: 57 of 200 concurrent buyers were seated in 50 attempts.
An increment returned nothing, so numbering 200 buyers took closures and 13.5 s.

## What a key is chosen from

| Option | Result |
|---|---|
| Integer ranges in the request, with absent rows as free | Not built: a stadium is a request with 2,000 ranges, sold-out ones included, and codes and jobs are not integers |
| One table with a status field | Not built: expiry belongs to a row, so an expired hold would delete the seat |
| **A pool table, and a table of claims under the same keys** | Chosen. Expiry, deletion, checks, indexes and watches work on claims unchanged |

## Finding the first available keys

| Option | Result |
|---|---|
| Scan both tables for each request | Not built: linear in what is sold |
| A cursor past the sold keys | Not built: one expiry at the front resets it, and single seats that nobody can use are passed for ever |
| A stored index of free keys | Not built: it needs a schema and a build, every claim logs more, its front is all tombstones, and an expiry is no write |
| An exact copy of both key sets in memory | Not built: its size is that of the pool, and a bug in it sells a seat twice |
| **An index in memory that may have too many keys, with each proposal verified by point reads** | Chosen |

The index holds runs of adjacent free keys by length, and the expiry of each claim that has one. Keys that are claimed for ever take no memory.
Since every proposal is read in both tables, a wrong index can only omit a key, and the simulation's oracle, which tries every key, checks that.
A write whose effect is unknown without the other table, such as a deleted claim, simply adds its key.

`allocation_benchmark` on one core, for 4 adjacent seats with a TTL, where each row leaves one unusable seat:

| Seats | Allocation, first and last tenth of the sale | Plain hold |
|---|---|---|
| 99,000 | 14.3 and 14.6 µs | 2.2 µs |
| 495,000 | 14.3 and 15.1 µs | 2.5 µs |

So it is flat, and six times a plain hold. It was not profiled; each key is removed from its run separately, which is the first suspect.

## The first scan

`slotdb bench onsale --transactions best-available --workers 12 --duration 25` on one 8-core machine and `brief`: 2,000 buyers/s beside 13,000 orders/s, and
a new event of 100,000 seats every 12.5 s. Each version alternated with plain holds, for seeds 1 to 3. No run had a violation.

| Version | Hold p99 | p99.9 | Plain hold p99 |
|---|---|---|---|
| One scan of up to 131,072 keys, when a request needs it | 158, 76, 65 | 373, 194, 152 | 62, 72, 63 |
| A first page of 4,096 keys; later pages double and are read ahead | 64, 65, 59 | 101, 101, 68 | 62, 59, 61 |
| Also readahead from the first block, so that one GET serves many pages | 56, 59, 58 | 65, 66, 67 | 57, 58, 57 |

The first guess was that one scan for each event would not matter. It stopped every buyer for 150 to 400 ms, which at 2,000/s is over 1% of them.
The rows were measured on successive versions of everything else, so compare each with its own plain holds.

Two cases stay slower than plain holds:

- **A failover with 55,000 seats on hold:** the slowest hold took 448, 406 and 333 ms in the three versions, against 164 and 139 for plain holds. A page ends at 4,096
  expiries, to bound the sequencer's step, and the new leader needed 14 pages at about 13 ms each. Larger pages would stall all other writes. An index on the standby would remove the wait.
- **20,000 buyers/s,** where an event sells out every 1.25 s: p50 76 and p99 404, against 46 and 67. Each event's first page waited 40 to 66 ms for a GET, the first
  took 319 ms, and for 0.3 s the point reads missed the cache. That does not explain the p50.

## Where results live

A result is row content, so it must leave the bucket with the history.

| Option | Result |
|---|---|
| In writer and idempotency records, erased by the sweep | Not built: a record that holds it for one retention is in checkpoints that are retained for another, and a purge must find it too |
| A keyspace of its own, ordered by position | Not built: a row for each increment, for a week |
| **Only in the log entry** | Chosen. Records hold an empty marker, and a repeated verdict reads the entry from memory or from history |

The simulation found that garbage collection can overtake that read while the position is still retained, which returned the verdict alone too early.

The encoding of `Verdict` is frozen, so results have their own response. A client asks for it through the route of a transaction, which released clients always
set to `Log` and released nodes ignore. That needs no negotiation, and is repeated with every resend. For the same reason too few keys is `RowAbsent` with an empty key, not a new reason.

## Closures with a key

A key keeps its first verdict and payload, but a closure's attempts are rejected and differ. So an attempt uses the key only if it commits, and is rejected as a conflict
if the key is used. Returning the first verdict there would not tell the caller whose return value counts. The lookup is the attempt's first read, so the closure never sees
the effects of its own earlier run.

## Interfaces

The largest gap is Node.js with 1,000 increments, 5 to 7 ms above Rust's 14 to 17. Writing each increment from a template instead of the generic encoder changed nothing
(21, 21, 20 against 24, 22, 19), and was dropped.
