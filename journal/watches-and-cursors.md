# Watches of several tables, cursors and conditional reads

## Problem

Two ticketing backends needed one watch for each table and merged them by position, could not tell a hold that had run out from
one that was released, and kept a copy of every row to learn whose hold it had been. Only HTTP could continue a scan in a later request.

## Telling an expiry from a deletion

| Option | Result |
|---|---|
| A flag on the logged effect | Changes the stored format, and earlier history lacks it |
| An entry without an origin is an expiry | Misses a row that a transaction deletes or replaces before the leader reclaims it. For a seat in demand that is the usual case |
| **That, and the removal of the row's expiry entry** | Chosen. Its key has the time, so any overwrite of an expired row shows in the log as it is |

A put over an expired row is two changes, so that every expiry is reported exactly once. The simulation's model derives the same from
its own rows. The cost is that the history archive must keep an entry's origin and expiry effects with the table's rows.

## Previous rows

| Option | Result |
|---|---|
| Log them | Doubles the log for every writer, and copies a deleted row into a later entry |
| The client gets them as of the position before | A get does not return an expired row, and it is one more round trip |
| **The node reads the state before the page, ignoring expiry** | Chosen. Only a key's first change in a page needs a lookup |

One transaction can delete 1,000 rows of 1 MiB, which no frame holds. A response therefore ends after 4 MiB, within a transaction if
necessary, and the client asks for the rest by count and returns the whole. For 100 transactions of 100 rows, previous rows took a Rust
watch from 10 to 49 ms on an 8-core machine. A watch behind the last checkpoint pays an as-of read, even if its batches are still in memory.

## Cursors

A cursor on every `Page` was the first plan. But a strong scan with a `limit` is current only for the keys that it returns, so a later page
at its position could lack an acknowledged write. `scan_page` is a separate method that reads with `Strong`, which covers the whole range.
It replaced the HTTP server's own code, including a flag for whether any direct insert had ever been made.

HTTP's cursor replaced the scan's bounds. Passed through a browser, a forged one would then read another customer's rows, so a cursor must now lie
within the bounds. Signing it would need a secret that all clients share.

## Conditional reads

The position cannot be a page's entity tag, since any write changes it. The tag hashes keys and versions. It also hashes the cursor: with
a 304 for the first page, a caller would keep its old cursor and never see a change on the second.

Responses stay `no-store`. A cache that revalidated by itself would return an old `position` for an unchanged row, and a
read-write transaction that starts from it would conflict on every attempt.

The node compresses on the threads that encode large results. `tower-http` would compress on the connection's thread, outside the callers' budgets.
