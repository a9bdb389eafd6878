# Watches and views

## The problem

Each watch was a long poll that walked every entry since its position, on the threads and under the permits of reads. The cost was watches times writes, and a late watch cost more,
so the system collapsed instead of slowing. At scale 0.3 of the [national preset](national-benchmark.md), watches took 10 cores.

## Options

None of the rejected ones was built.

| Question | Option | Verdict |
|---|---|---|
| Delivery | Keep long polls, parked in an index | Two messages and a trip through the `node` thread for each delivery, and a poll a second for each idle watch. It remains for clients of 0.4.0 |
| | A stream with credit messages | The node needs a paused state, and the client a second path to resume |
| | **A stream that ends when its window is full** | Chosen. A slow caller, a failover and a large page are then one case: ask again from a position |
| Catching up | Sort each batch's keys, and search them for each watch | By estimate 1,000 batches times 33,000 watches, over 3 s |
| | **One pass for all that have arrived** | Chosen. Those that arrive during a pass share the next one |
| Progress | A message for each idle watch | 100,000 a second |
| | **One read for each connection** | Chosen. As an ordinary read it brings timeouts, pings and failover with it |
| Pages that need a load | Tell the client to ignore progress until the page comes | Saves a round trip, but a page of 4 MiB could reach a caller that is not reading. Ending the request keeps the window a strict bound |
| Coalescing | In the node's groups | Undelivered changes would break the invariant of progress. In the client it also serves HTTP, where the bytes matter |
| A view's freshness | A heartbeat from the node | The client cannot bound its age. A lease from the *sending* of a request can be bounded |
| A view's updates | A task for each view | Applying them at the next read needs no task, survives a fork, and costs nothing for a view that nobody reads |

## Results

An idle machine with 32 virtual cores, `96c1c2d9` against the change together with the charging of reads, alternately, 6 s after 3 s of warm-up. Times are in ms, and a pair is p50 / p99. No run had a violation.

`--preset national --scale 0.3 --order-bytes 120`, which has 6,000 watches. Three runs each:

| | Holds | Seat maps, p99 | Watches | Undelivered | Node cores |
|---|---|---|---|---|---|
| Before | 38 / 775-1,270 | 8,230-9,800 | 3,600 / 7,060 | 40,071-41,329 of 49,100 | 22.3-22.6 |
| After | 29-30 / 37-39 | 3.2-3.3 | 0.3 / 2.4-2.5 | 0 | 9.2-9.4 |

Scale 1 with `--order-bytes 120 --workers 16 --connections 2000 --timer-resolution-ms 1 --read-rate 1000 --watch-count 80000 --http-watch-count 20000`, one line for each run. All 96,700 writes/s
were answered, with about 135,000 deliveries of holds a second. The nodes used 13.4 cores and the workers 9.

| Fault | Holds | All watches | HTTP watches |
|---|---|---|---|
| None | 108 / 238 | 13 / 77 | 19 / 95 |
| None | 87 / 139 | 8 / 42 | 12 / 52 |
| `kill-follower` | 85 / 156 | 9 / 156 | 13 / 752 |

So the target of 50 was met in one run of two, and holds are slow at this load. A run without watches, which would show their share of that, was not made.
In each run without a fault, over 4,000 attempts to open a watch were refused and repeated. On one node the same happened with HTTP watches alone and not with native ones: a connection counted against
the limit of 4,096 until its request had arrived. That limit now grows with the memory: of 6,000 watches on one node, 1,472 attempts were refused before and none after.

## Charging reads

The first run of 11,000 scraper reads/s showed nothing: hold p99 was 41 before and 39 after, and the store refused no request. The scrapers had three connections, and a node executes 32 reads of
each. They now have 64 for each process.

Client reads still settle where the store refuses one GET in 8, which also hits the loads of holds. A lower share would let a store's sporadic errors throttle all reads.
So those loads only got their own rate, which no longer queues them behind scrapers.

## A seat map's CPU

A profile of 8,000 seat maps/s on a busy machine: the node's scan takes about 15 µs and its copies 7 µs; the client's decoding and freeing take 15 µs. The rest is spread over system calls and wake-ups.
The guess was that the derived codec makes the decoding slow. A decoder that reads field by field took 12.4 µs for 200 rows against 12.7, and was dropped. What remains is probably the 400 reference
counts of keys and values, which only another type of row would avoid. A view avoids the node's share, the decoding and the system calls.

## What went wrong

- Simulation seed 316: a progress message moved a watch's position, but not the client's last position, so a later `local` read could be older. Every position that a watch reports now counts.
- A mirror's node refused the read of the progress, and would have given a lease once it was allowed. It now answers without one. Reading the code found this.
- A view on a handle with a position returned the present rows. The tester, a model, found it.
