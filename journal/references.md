# References in entries, layers and reads

The log holds a [segment](segments.md)'s value by reference. This entry has the choices on the leader's and the readers' side.

## The type

A reference must never be taken for a value, or for a deleted row.

| Option | Verdict |
|---|---|
| A third variant of `StoredValue` | Not built. The code has many a `let StoredValue::Live { .. } = .. else`, and each would compile and treat a reference as a tombstone |
| A third variant of `Value` | Not built. Clients and tables have that type |
| **A type parameter:** `StoredValue<V = Value>`, and the same for `Record`, `Effect` and `Entry` | Built. Only `LoggedValue` has a reference, so the compiler listed every reader of a batch or a layer |

The forwarded form has a tag that is no `Operation`, so a client's or an inbox object's bytes cannot decode to it. A recursive variant of `Operation` would also have let a client nest it without a limit.

An evaluation reads a stored row with its value or without it, as it already did for a large value of a table, and never gets its reference. Rule 3 therefore holds by construction;
its planted bug needs a function of its own to reach one.

## Size

A reference is self-contained, so an entry still moves between buffers by a copy. It has about 35 bytes, and LZ4 removes the name and the block's extent, which its neighbours repeat.
A table of segments in each batch was not built, since it could save only a few bytes more.

500 orders of 2,400 bytes from 10 writers, under random keys of 16 bytes, log 36 bytes each, and 73 with three indexes on integers (`a_separated_order_logs_few_bytes`).
A writer that is new to the batch adds its 16 bytes of id.

## A hot row

The model did not show this one. An update loads the row's value by its reference. If a put replaces the row during each load, the update never runs, and the puts of one indexed row
are sequenced at one for each load.

| Option | Verdict |
|---|---|
| Log every overwrite of a recent row inline | Not built. The leader would read a segment for each write of a small working set, which needs no load at all otherwise |
| Make later writes of the row wait for the load | Not built. It is one more kind of waiting in the scheduler |
| **Once a load has been overtaken, that row is logged inline for 10 s** | Built. A writer's own value never goes stale, so those loads overlap |

For the same reason, the entry that creates an index loads values once, and leaves the rows that were written meanwhile to the build.

## Scans

Reading the values of a layer's block when the scan reaches it would be simplest. But under random keys, the first 100 rows of each layer span far more keys than a page of 100 rows,
so most GETs would be wasted. Instead, a second merge of headers finds the rows that the scan will visit, and one request reads exactly their values. A filtered scan doubles that lookahead each time.

## A miss

A read that misses a segment returns to the node's queue, asks for the newest checkpoint, and is planned again once the node has one: at the same position, on that checkpoint or its history.
A failed load takes the path of a missing table. The leader drops an intent whose segment has expired. If that intent had waited in the backlog, a copy with a new segment may have been merged
into it, so the leader then makes the nodes send again.
