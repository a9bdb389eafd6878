# Import and the HTTP API

## Read-your-writes without a client

A direct insert is acknowledged before it has a position. A library client carries the row until it is folded; curl
cannot.

| Option | Result |
|---|---|
| Default to `auto`, as the libraries do | A read on another node can miss a row that got a success status. Rejected |
| A token naming the intent | The only question that a node can ask about an id aborts it. Not built |
| Every read waits for the node's folds | One caller's direct inserts would stall all readers while there is no leader. Not built |
| Default to `log`; the direct path is a parameter and answers 202 | Chosen. Every 200 has a position |

All callers of a node share one embedded client, so a first page can hold unfolded rows that its cursor's snapshot
lacks. A node that has taken direct inserts therefore reads a multi-page scan's first page again after the fold.

## Resuming an import

| Option | Problem |
|---|---|
| Skip rows that exist | Revives rows that were deleted between the runs, and `--replace` undoes later updates |
| A file of finished batches | Wrong when the same file goes to a second database, and a batch in transit can land after the restart |
| Idempotency keys from the file's hash | A deliberate second import does nothing, and a payload with a TTL differs on each run |
| A progress table | Needs an admin token |
| Keys from a random attempt id, resolved on restart | Chosen. Resolving aborts a batch in transit, and the file holds only ids |

## Import speed

One million rows of about 300 bytes, `brief` storage, three nodes, through a follower. The 32-core machine had a load
average of 80 to 110 from other work. No thread was saturated at 32 batches in flight (the leader's node thread used
3.1 s of 10.6 s), so the window was the limit. Three alternating runs, with 8 other writers from the third second on:

| Batches in flight | Rows/s | Other writers' p50 ms | Other writers' p99 ms |
|---|---|---|---|
| 32 | 145,000, 147,000, 148,000 | 99, 94, 92 | 198, 182, 160 |
| 128 | 236,000, 251,000, 251,000 | 74, 75, 75 | 277, 363, 288 |

The writers ran for 5 s, so at 128 their p50 includes about 3 s after the import's end. 128 is the default and
`--concurrency` lowers it. What remains is mostly the check, which reads the file once on one thread before any write.

An export right after the import ran at 141,000 rows/s and a repeat at 695,000, with the same 1.1 s of client CPU: a cold
export waits for the node's reads from the bucket, one page after another. Reading ahead there was not tried.

## Files as users save them

Of 73 rewritten forms of a CSV sample, one was silently misread: a `Total` row became a row with the key `Total`. It is
now an error until `--total-rows` decides. Dates are kept as text and types are never inferred, so neither can be misread.

A second check, of 70 forms of a CSV sample with a numeric key and 50 of a JSON Lines sample, found one more: `7.0` in a
key column without a type became the string `"7.0"`, so the row was not under 7. It is now an error until `--type`
decides, because a version number such as `1.0` is a valid string key. The errors for `NaN`, comments and code fences in
JSON Lines gave only a column, and now quote the text; lines that end in CR alone are named as such.

## Bulk rates under pacing

Version 0.3.0 against the release before it, in alternating runs with the method of [the figures of 0.3.0](figures-of-0.3.md). The times vary with the
machine's cost of touching new memory.

| | Runs | 0.3.0 | The release before |
|---|---|---|---|
| Import, JSON Lines | 5 | 2.4-3.3 s | 2.5-2.7 s |
| Export, JSON Lines | 5 | 1.6-2.1 s | 1.2-1.8 s |
| Import, CSV | 5 | 4.5-5.8 s | 3.6-5.5 s |
| Export, CSV | 5 | 1.8-3.0 s | 1.3-2.8 s |
| PUTs of 100 kB from 64 callers | 3 | 615-771 a second, median p99 223 ms | 719-738 a second, p99 143-147 ms |
