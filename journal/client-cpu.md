# The CPU of the client and the workers

## Problem

The national on-sale's workers took 11.3 cores at scale 0.55. Their budget is 8 at scale 1, which is 55 µs for each of 145,000 requests a second.
**The budget is missed:** they take 12.8 cores at scale 1 on a saturated machine, and 11 at scale 0.55.

One worker at scale 0.2 started 365 requests a second. In that second it made these system calls (`perf record -e raw_syscalls:sys_exit`, ten workers):

| `timerfd_settime` | `getpid` | `epoll_wait` | of which empty | Sends | Reads | Pings |
|---|---|---|---|---|---|---|
| 953 | 919 | 984 | 327 | 395 | 516 | 4 |

By the code, each request costs this:

| | Wake-ups | System calls, before | After | Copies of the payload in the process |
|---|---|---|---|---|
| Hold or order | 2 | 9: 3 waits, 3 timers, `getpid`, send, read | 5, and a share of the timer | 1, into the write buffer |
| Seat map | 2 | The same | The same | 1, out of the read buffer. Before, also 19 kB of rows and 800 changes of a reference count |
| Watch delivery | 1 | 2 waits, read, several `getpid` | Wait, read | 1, with two allocations for each change |
| An idle second | 2 with a watch, else 0 | One read of the progress | The same | |

## Roofline

A C program with 400 processes, each waking 250 times a second, on a busy machine:

| | Pages of 4 kB | Huge pages |
|---|---|---|
| First touch of a data page after a wake-up | 420 ns | 200 ns |
| The same for a code page | 100-120 ns | 25-35 ns |

The rest of a wake-up by a timer took about 35 µs when the process could run on any core, and 15 µs when it was pinned to one of six.

With the workers confined to so few cores that each wake-up handled 13 events, the kernel still took 28 µs a request: 14 to send, which includes delivery to the node and waking it,
7 to read and 4 in `epoll_wait`. That is 4 cores at scale 1. Without batching, 1.9 wake-ups a request add at least 4 more.
So **the kernel alone uses the budget**, unless requests wait in the workers. User code took another 39 µs in that run, and no function of it more than 2.3.
It is cache misses: 10,000 connections and 400 heaps do not fit 32 MiB of L3. A worker with one busy connection takes 9 to 10 µs for a small write in all.

## Method

Runs in turn on a machine that also compiles differed by more than the gains. So one run used several builds or settings at once, each in every Nth worker, and `/proc/PID/schedstat` gave each group's CPU.
Each table is one such run at scale 0.3, multiplied up to scale 1. The compilers empty the caches, so the totals are higher than on an idle machine.

| Workers | Cores | Gain by itself |
|---|---|---|
| `b05d2346` | 26.2 | |
| The six changes of code below | 22.3 | 15% |
| ... and the heap in huge pages | 20.9 | 6% |
| ... and a prefetch of the driver's state | 21.0 | None. Removed |
| ... and instead the schedule on common ticks of 1 ms; 2 ms | 19.9; 19.3 | 5%; 7%. Not kept: `--wake-interval-ms` gains more |

| `b05d2346` with huge heap pages, each group on three cores | Cores | Gain by itself |
|---|---|---|
| As it is | 23.9 | |
| Without address randomization | 21.0 | 12%, probably in the branch predictors |
| Code in huge pages (`-z max-page-size=2097152`) | 22.1 | 8%. Not adopted; it changes the link of the server too |
| Both | 19.9 | 17% |

The six changes were timed only together. Their shares are from the symbols of two profiles at scale 0.3, of about 5 cores each:

| Change | Cores before | After |
|---|---|---|
| One timer for the clients of a thread | 0.22 in `timerfd_settime` | 0.06, the schedule's included |
| The process id in a page with `MADV_WIPEONFORK` | 0.04, and the entry to the kernel | 0.02 |
| One step of the driver for each input, and a queue that reuses its first slot | 0.09 in the channel and the loops over sockets | 0.04 |
| `query_rows`, which borrows rows | 0.23 | 0.05 |
| A JSON recognizer before `serde_json`; the nodes use it too | 0.11 | 0.045 |
| A task for each request of a worker | 0.07 in `FuturesUnordered`, and the empty waits | About as much in Tokio's tasks. At 300,000 small writes/s, all six together cost 5% more: 9.7 against 9.2 µs |

## On an idle machine

`--preset national --duration 6`. The first two rows ran alternately, three times each; the others once. The new build also has other changes to the nodes, so only the workers' column belongs to this entry.

| Build and flags | Scale | Worker cores | Holds | Seat map p99 |
|---|---|---|---|---|
| `b05d2346` | 0.55 | 11.9-12.4 | 55-73 / 85-126 | 29-68 |
| New | 0.55 | 10.7-11.1 | 39-44 / 59-72 | 12-23 |
| `--wake-interval-ms 4` | 0.55 | 9.5 | 42 / 61 | 17 |
| `--worker-cores 8` | 0.55 | 7.9 | 42 / 76 | 39 |
| New | 1 | 12.8 | 281 / 582 | 2,654 |
| `--worker-cores 12` | 1 | 11.6 | 183 / 348 | 4,578 |
| `--wake-interval-ms 5` | 1 | 12.1 | 456 / 850 | 3,028 |

The gain is 10% here, not 25%. A worker that has to wait for a core handles more events in each wake-up, so a saturated machine hides a part of every cost.
Both flags trade latency for CPU, and neither lowered the holds' p99 at scale 0.55, so they are off.

## Wrong guesses, and what is left

- **Pings** were the first suspect. They are 1% of the packets while holds take under 50 ms. They grow with the latency, and were not counted under overload. Sharing liveness would help only a process with many clients, and was not built.
- **Reads that end in `EAGAIN`:** there were none. Tokio clears the readiness after a short read. The bindings' sockets still make one.
- **Unused connections:** a client has one, except while it moves.
- **Writing from the caller** saves no wake-up in a worker, whose driver runs on the same thread. It was not built.
- **Tokio's timer wheel** instead of a shared `timerfd` was rejected by reading: a deadline before the wheel's next one wakes the reactor with a system call.
- **Huge pages for the code seemed to gain nothing** in three runs in turn. The mixed run showed 8%.
- Left: sending the watches' read of the progress with another request (7% of the requests), and fewer allocations for each (4% of the samples).
