# A benchmark that can offer and check a million writes a second

The harness had to offer, record and check 60 million writes beside three nodes on one 32-core machine, which leaves
about 8 us of CPU a write for the generator, the history and the client. Every figure here was taken while the machine
was compiling (load average 45 to 130), so CPU times are inflated by cache misses and rates mean little.

## The worker

`worker_cpu_us_per_write` at 120,000 writes/s with `--timer-resolution-ms 1`:

| Change | Before | After |
|---|---|---|
| 2 workers instead of 4, so twice the writes share a wake-up and a system call | 12.1 | 8.0 |
| Pending requests and responders in arrays ordered by number; the generator reads the clock once a burst | 8.0 | 8.2 |
| One copy of the request in a write's future instead of one for each `async fn` (two alternating pairs) | 8.9, 7.6 | 7.3, 6.5 |

The first profile was flat, and its largest entries in the client were the removals from two hash maps. I expected the
arrays to gain a microsecond. Those entries left the profile, but the totals show no gain; the run before the change was
starved and so sent larger bursts, which flatters it. The second profile showed `memmove` at 10%, from futures that held the
same request at five levels. Batching matters more than either: a worker that is behind reached 5.6 us.

Not changed: `getpid` for each request (about 2%, it detects a fork), the oneshot channel (4%), and the size measurements (under 2%).

The emulator needed no change to its data path: it copies a body once and hashes it with XXH3.

## The checker

It held every record and a model of every row, about 1 kB a write, and ran on one thread: 60 GB for this run.

- **Partitioning by key** would let one pass join and replay. But a repeated idempotency key, an abort and a wrong entry
  have no key in the log, so they need a second join by intent id. Rejected on paper.
- **Partitioning both sides by intent id on disk**, then again by key, copies everything twice: an estimated 59 GB for
  300,000 writes/s over ten minutes. Rejected on paper.
- **A streaming join**, chosen. A client's file is nearly in log order, so only records in flight together are buffered. One bit for
  each intent id on each side tells beforehand whether a partner exists, so a lost or foreign entry buffers nothing.

Orders need no model: their ids are unique and they never change, so each is decided against an empty table. A page's digest
became a sum, to which each logged order adds its hash; the client now checks the order of the rows, which the old digest
implied. An order id that did repeat would show as a wrong decision or a wrong final page. Transactions go to files by event and are
replayed in parallel by the unchanged model. Values are compared by XXH3-64, as reads already were.

The archive takes 37 bytes a write and the histories 36, against 250 for both before. The parent's peak memory was 756 MiB with
6 million records and 738 MiB with 17 million, most of them refusals. The largest accepted load was 283,000 writes/s for 30 s, with
9.1 million entries: the final state took 8 s to read and the check 7 s, at a peak of 1.1 GiB. The emulator used 0.51 cores for 169 MB/s, and
14 workers 11.5 us a write. The workers also offered and recorded 1,000,000 writes/s for 15 s, but nine in ten were refused. No run of 60 million
accepted writes has been checked.

## Neighbours

The release has another wire protocol, so a neighbour on the native client could not load it. HTTP is the same in both, at
the price of a gateway's CPU on one node, and of a lower request rate: `flood` puts ten rows a request to make up for it. Porting the
neighbours to the release's source would have meant two programs to keep equal.
