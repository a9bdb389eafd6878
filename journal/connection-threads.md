# Connection threads, and scrapers

## The problem

At scale 0.3 of the [national preset](national-benchmark.md), the `client`, `read` and `watch` threads of three nodes took 5.7 cores: 1.1 to send, 0.56 in futexes, 0.4 to receive and poll,
1.5 for [seat maps](page-cache.md), and 0.55 for copies and allocation. The aim was 6 cores at scale 1.

## The roofline

With 10,000 connections, no two requests share a system call. On loopback a send takes 17 µs, of which a third wakes the client, and a receive 5.5 µs. Scale 1 has 145,000 requests and at least 27,000 deliveries
a second, so **the kernel alone needs about 3.7 cores**, before any wake-up of a node's thread. That leaves 16 µs a request for everything else. The aim was not reached.

## Threads

One profile of 3 s each at scale 0.3, on a busy machine. All but the first have the page cache and the shared buffers. The sequencer's unchanged work shows the noise.

| Connections run on | `client` cores | Of those, futexes | `read` and `watch` | Sequencer | Hold p50, ms |
|---|---|---|---|---|---|
| 6 threads that steal work | 4.03 | 0.40 | 1.31 | 0.34 | 41.1 |
| 6 single-threaded runtimes | 4.06 | 0.14 | 1.13 | 0.44 | 35.5 |
| 2 of them | 3.25 | 0.10 | 1.35 | 0.47 | 35.6 |
| 2 that poll at most every 0.5 ms | 3.00 | | 1.41 | 0.45 | 37.2 |

The default is 4, since scale 1 needs more than 2 cores on each node. The interval between polls was dropped: it costs latency, and would slow any client that waits for each answer.
It was a `sleep` in Tokio's `on_thread_park`. A socket moves to its thread after the hello, so that no peer's socket depends on one.

## Permits

At scales 0.55 and 1, seat maps waited for seconds and were refused, although no thread was saturated. Reads of orders, which wait for a peer or the store, filled the node's 512 permits. A connection with one such
read in flight counted as heavy, queued, and so stayed heavy. There are now 2,048 permits, and an unfinished read adds a quarter to the load. This was inferred from the refusals, and has not been timed.

## Scrapers at the bucket's limit

`--scale 0.1 --stored-rows 100000 --scraper-rate N -- --cache-mib 32 --disk-cache-mib 32`, one run of 8 s each on a busy machine. Times are in ms. The second run also has the shared cache, and a higher rate to make up for it.

| | N | Refused GETs | Hold p99 | Seat map p99 | Old order p99 |
|---|---|---|---|---|---|
| Client reads settle at one refusal in 8 | 11,000 | 6,631 | 36.8 | 84 | 507 |
| The permits of heavy reads follow the rate of background work | 16,000 | 1,415 | 36.6 | 4.0 | 65 |

A slow recovery after these runs looked like starved checkpoints, but took 22 s in both. Holds of uncached seats were not measured.

## Scrapers beyond the CPU

`--scale 0.05 --stored-rows 5000 --scraper-rate 200000 -- --threads 1`, which has 2,560 connections of scrapers. One run of 5 s each on a busy machine; each row adds to the one before.

| | Writes answered of 4,800/s | Holds, p50 / p99 | Failed reads of buyers |
|---|---|---|---|
| No scrapers | All | 36 / 51 | 0 |
| Connections run in the order of their wake-ups | 1,546 | 4,491 / 9,824 | 1,559 |
| Frequent readers take turns, and leave a quarter of the budget | 3,080-3,123 | 1,357-1,519 / 5,679-5,783 | 0 |
| Wake-ups from other threads go first | 4,682 | 1,019 / 6,572 | 0 |
| They alternate with the others; a new connection has a burst of 4 reads | 4,710 | 778 / 6,437 | 0 |
| Turns of 4 reads instead of 32 (3 s) | All | 275 / 3,242 | 11 |
| Turns of 8, and a new connection starts in a turn (3 s) | 3,648 | 47 / 4,666 | 0 |

A profile showed the cause of the middle rows: scrapers that wait longer than their ping timeout reconnect and resend, and the new connections queued ahead of verdicts.
The last row is the default. It restores the median, but **the target for the p99 is missed by far**. Probably a buyer that loses its connection then waits behind the scrapers' reconnections; that was not traced.
The next step is to keep waiting clients connected, or to refuse their reads at once.

## Watches

No valid timing of 100,000 watches with segments exists: the two runs had a host that withheld a large share of the CPU time. Neither had a violation.
