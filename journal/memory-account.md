# One account for a node's memory

Bugs 5.1 and 4.7, and target R5. Each figure is one run. Unless it says otherwise, the machine had 32 cores at a load of 85 to 175, so the sizes and counts hold, and the latencies do not.

## What held the bytes

Three nodes at 15,000 writes/s of the national preset, while PUTs of tables fail for 90 s:

| | Peak of the leader, the checkpointer and the other follower, MiB |
|---|---|
| Before | 2,830, 4,914, 4,535 |
| Before, with `MIMALLOC_PURGE_DELAY=10` | 2,539, 4,371, 3,622 |
| With the account | 2,841, 3,666, 3,644 |

So the allocator's 30 s of retention was 300 to 900 MiB, and not enough to explain it. A temporary allocator sampled one backtrace for each MiB, on the checkpointer after 75 s of that outage. The account had already shrunk its caches.

| MiB | Holder |
|---|---|
| About 1,250 | The state, counted as 925: batches 680, hash indexes 290, row locations 110, and what scans have sorted |
| About 1,100 | Two flushes: inlined batches 530, tables 230, archive objects 125, indexes of rows 175, a request 30 |
| About 400 | Segments 200, table pages and blocks 130, scanned pages 60 |
| About 550 | Resident but not allocated, after a forced purge: size classes and partly used pages |

**Wrong guess:** that a flush holds four copies of its range. The downloaded values are freed while they are inlined. It holds one copy, its index, and its outputs, and it could build all of its tables before the link had taken one.

## Options

| Option | Result |
|---|---|
| Lower each limit until the sum fits | Not built. The state's 2 GiB takes 2.9 GiB of a leader's process, so the caches would be nearly empty at all times |
| Purge sooner | 4,371, above. It also costs page faults at every load |
| An account of counted sizes alone | Used for embedded nodes, which share their process. In the outage about 1,000 MiB were in no counter, twice its allowance |
| A flush that streams its values by key range | Not built. Each segment has keys of every range, so nine tables would read it nine times |
| **Counted sizes, corrected by the size of the process** | Chosen. The counters make caches yield to a reservation before it is allocated, and the measurement covers the rest |

Flushes, their outputs and merges reserve from the account. Four outputs, one flush and one merge are always granted, and a holder waits only for an earlier kind, so no limit can deadlock them.
The simulation gives each node a limit of its cache's size, often 0.

The account's interval is its free memory at 8 GB/s: about 60 ms when it is full, and 400 ms on an idle node. It purges the allocator only if something would be evicted or is waiting, so a node with room keeps its 30 s.
In the outage the checkpointer purged 233 times, the other follower 41 times, and the leader never.

The rule of one flush of half the size past 1.5 GiB of state stays. A job's request is in memory before its node can reserve anything, and the guaranteed flush has no other bound.

| Case | Before | After, MiB |
|---|---|---|
| 2 GiB of inline state on three running nodes, and its recovery | Not run | 3,206, 3,488, 3,528 |
| A start on 2 GiB of state and 2 GB in segments | 3,762 | 3,559 |
| National at scale 0.55 for 300 s, on another machine | 4,939 at scale 0.4 in 9 minutes | 3,767, 3,741, 3,233 |

The last run had no failed write and no violation. Its host withheld 4.5 cores, the workers were 141 ms late, and holds took 103 / 410, so it does not show what the account costs.

To measure that, nodes ran the national preset at scale 0.15 with `--machine-memory-mib 1280`, which keeps the checkpointer at its limit, and alternately with room. They took 253 and 226 µs of CPU for a write, against 237 and 249.
The largest had 1,144 and 1,123 MiB, against 1,406 and 1,405.

With six random faults in 180 s at that scale, the largest node had 3,000 MiB, and the checker passed. The workers were 7 s late on that machine and 465,000 writes failed, which was not traced. R6 was not run at its size.

## Filters

A resident filter is read without a lock, so it cannot be evicted, and 1 GiB of them does not fit beside a full state. On 4 GiB, 256 MiB are now resident. The others have a cache that no block enters, and that takes what the account has free.
All that a larger machine has, less an eighth, is for resident metadata. Evictable pointers for all filters were not built: they would add an atomic update to each probe of every database.

`benchmarks/storage/scale.py` with 1.2 billion keys, of which 800 million are probed, at scale 0.1 on 9 shared cores. The runs used one database in turn, the old build last:

| | GETs a second | Order p99 | Largest node, MiB | Failed writes |
|---|---|---|---|---|
| Before | 6,500 | 2,450 | 3,183 | 0 |
| `--machine-memory-mib 4096` | 570 | 210 | 2,922 | 0 |
| `--machine-memory-mib 8192` | 660 | 322 | 2,929 | 0 |

By calculation 4 GiB holds the filters of 700 million keys beside the state and the jobs of a high load. That run had a small state.

With 2 billion keys at scale 0.3 and default flags, on a machine of 128 GiB, every write was answered, where a third was before. The nodes took 10,991 MiB, since they had room for all filters and indexes. An empty node served after 3.0 s.

**R5 is not shown.** Holds took 66 / 2,137 in that run, against a target of 55. It was the first run on a fresh machine whose host withheld 4 cores, and the sizes of the nodes suggest that they were still loading metadata. It was not repeated.
Two billion keys also cannot fit 4 GiB: the probed filters take 3 GB. That needs probes at the tables' owners, which is a new protocol.

## Not done

- No run had a kernel's limit: the scripts compare the peak resident size with 4,096 MiB.
- The limits of history, of connections and of the leader's queues add up to more than 4 GiB. Caches and jobs yield to them, but they do not yield to each other or to the state.
- The state's limit is the same on a machine with less than 4 GiB, since all nodes hold the same state.
