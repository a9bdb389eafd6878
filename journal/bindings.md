# The cost of a request in Python and Node.js

## Problem

At peak load, 400 Python or Node.js workers needed 10 to 14 cores, and on a busy machine their hold p99 was far above
the Rust client's (`client-failover.md` has those runs). One worker sends 37 requests/s. At that rate a request cost
30 times the CPU that it costs in a burst, and the guess was that waking threads was most of it.

## Counting

40 workers at 1,500 writes/s on `brief`, on an otherwise idle 8-core VM, in three alternating runs of each version.
Wake-ups are the voluntary context switches of all threads of a worker, and CPU is their scheduler time, both from
`/proc`. System calls are from `strace -c`, in one run. All are per request and include the benchmark's own timer.

| Client | Wake-ups, before | After | System calls, before | After | CPU µs, before | After |
|---|---|---|---|---|---|---|
| Rust | 2.75-2.79 | 2.01-2.02 | 7.7 | 8.0 | 262, 288, 289 | 257, 233, 252 |
| Python (asyncio) | 4.28-4.40 | 1.90-1.92 | 17.6 | 17.7 | 615, 717, 914 | 613, 650, 686 |
| Node.js | 4.75-4.83 | 2.21-2.25 | 12.5 | 12.3 | 977, 1,016, 1,101 | 860, 899, 925 |

Two wake-ups are the floor, less those that coincide: one starts the request and one takes its response. The others were:

- **The hops.** The caller woke the background thread to write, the response woke that thread, and it woke the caller.
- **Timers of deadlines that had moved.** Each response postpones the ping. The driver only moved its timer earlier, so
  the old deadline still fired. Tokio's wheel also wakes at each multiple of 64 ms that precedes a timer, to move it
  to a lower level, so recreating the timer would not have been enough.

The Rust row is the timer's gain by itself: 0.75 wake-ups and about 12% of the CPU. The hops were the other 1.7.

**The guess was wrong.** Halving the wake-ups saved only about 13% of a binding's CPU. In a profile of 100 Python workers,
70% of the user-space samples are in the interpreter and 15% in the native module, spread over hundreds of functions.
Node.js has 64% and 15%. The same code is fast in a burst, so the likely cause is that each wake-up starts with cold
caches; these VMs have no hardware counters to confirm it. Five of Python's system calls are `getpid`, most from asyncio.

## Options for the hops

Only the last was built.

| Option | Why not |
|---|---|
| Write from the caller, read on the background thread | Removes one hop of two |
| `block_on` a Tokio runtime from the caller | Right for blocking Python. An event loop needs the runtime's epoll descriptor, which Tokio does not expose |
| No background thread: the host's loop drives everything | A loop that stalls for 150 ms times out every handshake, and delays failover |
| Let the host own the socket and feed bytes to the state machine | TLS, connecting and back-pressure would be written three times |
| **One driver under a lock, run by whichever thread has work for it** | Chosen |

The socket's readability is registered in a second epoll set, which asyncio watches with `add_reader` and Node.js with
`uv_poll`. A blocked Python thread waits on that set itself, while further threads park. Writability, timers and the
handshake stay with Tokio, and the background thread reads the socket whenever it runs, so a busy host costs no failover.

A write per request would make bursts slower, so the fifth request within 1 ms without a response goes to the background
thread, which batches as before. The costs: Node.js now needs a POSIX system and about 100 lines of unsafe libuv calls,
it encodes results on the JavaScript thread, and a client has one more descriptor, for its timer.

## Latency at peak load

400 workers on 20 two-core VMs, three nodes on four-core VMs and the emulator on its own, with TLS, for 20 s a run. The
checker found no violation. Other jobs shared the hosts, and the Rust client's own p99 moved by 4 ms between runs.

| Client | Hold p99 in ms | Busy share of one worker machine |
|---|---|---|
| Rust | 88.8, 85.0, 85.2, 88.3 | 24-27% |
| Python, before | 92.3 | 40% |
| Python | 95.0, 88.8, 90.9, 92.0 | 32-38% |
| Python, worker with a precise timer | 86.6, 94.6 | not read |
| Node.js, before | 88.5 | 51% |
| Node.js | 86.1, 90.7, 87.6, 83.6 | 37-40% |

With CPU to spare, the old design was not measurably slower: the earlier miss was a shortage of cores, and the new design
only lowers how many are needed. A worker's timer counts as latency too. asyncio's default selector rounds a timeout up to
1 ms, which the Rust worker avoids with a `timerfd`. The Python worker now uses `select`, which cut its median start lag
from 1.05 to 0.45 ms (Rust: 0.1); its effect on p99 is lost in the noise. Node.js has no finer timer, and lags by 0.9 ms.

Runs in turn cannot resolve 5 ms on these machines: on the final commit Rust gave 82 to 90 and Python 84 to 99. Running
the three clients in one on-sale, each on a third of the machines, removes that noise, and gave 1 to 4 ms. On a shared 8-core machine the result depends on the machine: with a quarter
of the load, Python's p99 was 0.2 to 3.4 ms above Rust's on one (commit `11d7f2c`) and 3 to 9 ms on a slower one.

## Large inputs

`benchmarks/interfaces/run features` showed gaps that rows of a few bytes had hidden. Median ms on an 8-core VM, one
run of each version. Rust shows the part that is the node's and the network's.

| Case | Rust | Python, before | After | Node.js, before | After |
|---|---|---|---|---|---|
| Get, 500 kB | 3.3-5.5 | 22 | 17 | 51 | 16 |
| Multi-get, 5,000 keys | 22-27 | 174 | 69 | 223 | 78 |
| Scan, 50,000 rows | 71-95 | 1,105 | 607 | 2,275 | 507 |
| Transaction, 1,000 rows | 22-23 | 31 | 31 | 47 | 32 |
| Watch, 10,000 rows | 10-11 | 187 | 164 | 279 | 88 |

- **Node.js** keeps integers exact, and any run of 16 digits, such as a time in microseconds, sent a whole result through
  a regular expression and a reviver. The native module now marks only the integers above 2^53 - 1. Values were encoded
  with a replacer, and a transaction's three times; a plain value now goes to `JSON.stringify` once.
- **Python** called `json` and a frozen dataclass's `__init__` for each row. It now parses with `jiter`, sets the slots
  directly, and pauses the cycle collector while it builds a long list. The three were not timed one by one.

What remains is creating the objects. On the 32-core machine, a scan of 50,000 rows takes 300-480 ms in Python, where
`json.loads` of the same text takes 550-620, and 260-470 ms in Node.js, where `JSON.parse` takes 114. Decoding a row's
value on first access would hide the cost from this benchmark but not from an application, so it was not built.
Nor was giving V8 pure ASCII or UTF-16 instead of UTF-8: on 17 MB of rows, creating the string fell from 36-52 ms to
9-11 or 19-25, and parsing it was no faster.

## Rust was slower than Node.js

5,000 concurrent inserts took 197 ms in Rust and 163 ms in Node.js, which wraps it. The first guess was the leader. But
Tokio gives a task a budget of 128 channel operations, and past it each request returned `Pending` and was woken again,
so `join_all` polled all N requests for every 128 that advanced. The bindings poll outside a task and have no budget.
Requests are now exempt. Milliseconds against one in-memory node, six runs of each, alternating:

| Concurrent inserts | Before | After |
|---|---|---|
| 5,000 | 41-63 | 23-46 |
| 50,000 | 2,040-2,680 | 270-460 |

## Large results, second pass

A scan of 50,000 rows (17 MB) still took 12 to 15 times Rust's time in Python and Node.js, and 4 to 7 times over HTTP and
the CLI. All figures below are from a 32-core VM that other jobs held at a load average of 10 to 50, so they vary by 30%.

| Floor for the same rows | ms | Scan before, in the same process |
|---|---|---|
| Python, `json.loads` | 610-830 | 330-610 |
| The same with the cycle collector disabled | 170-320 | 200-350 |
| Node.js, `JSON.parse`, after 55 for creating the string | 200-300 | 300-570 |

So Python was at its floor already, apart from waiting for the node and one pass of the collector. Node.js was not.

| Change | Evidence | Gain by itself |
|---|---|---|
| Copy a value's text instead of passing it through `RawValue`, which parses it again | 34% of the CLI's samples, and 6% of Node.js's | An HTTP scan, which does not read ahead, fell from 165 to 75 ms. That includes the next row |
| Decode key parts without allocating | About 7% of the CLI's samples | Not timed alone |
| Read the next page ahead, and convert a whole scan page by page | The CLI used 155 ms of CPU in 242 ms | With 10,000-row pages and the two rows above, the CLI fell from 253 to 89 ms. Python, which only this and the key change affect, fell from 425-514 to 281-312 |
| Node.js: the native module writes the public `Row`'s fields, so `JSON.parse` creates the final object | The scavenger had the most samples | Not timed alone. With the others, 485 to 316 ms, and the native module has 7% of the samples instead of 18% |
| Python: encode plain values natively | `JSONEncoder.encode` builds an encoder for each call | An insert of 500 kB fell from 36 to 21 ms, and 5,000 inserts from 149-222 to 124-174 |

The whole change, with the old and new versions timed alternately, as the range of three medians:

| Case | Rust | Python | Node.js | HTTP | CLI |
|---|--:|--:|--:|--:|--:|
| Get, 500 kB, before | 3.4-4.2 | 13-14 | 11-14 | 6.8-8.6 | 20-23 |
| Get, 500 kB, after | 3.2-4.6 | 11-15 | 9.4-12 | 4.8-6.9 | 19-22 |
| Multi-get, 5,000 keys, before | 19-25 | 72-81 | 62-79 | 34-47 | |
| Multi-get, 5,000 keys, after | 20-25 | 64-70 | 59-61 | 26-31 | |
| Scan, 50,000 rows, before | 63-130 | 529-585 | 446-511 | 138-155 | 219-249 |
| Scan, 50,000 rows, after | 57-158 | 427-502 | 307-404 | 67-97 | 62-101 |
| Index query, 50,000 rows, before | 125-127 | 551-602 | 573-596 | 205-250 | 323-378 |
| Index query, 50,000 rows, after | 120-132 | 497-640 | 352-498 | 151-165 | 131-207 |
| Insert, 500 kB, before | 22-30 | 36-39 | 21 | 15-18 | 26-30 |
| Insert, 500 kB, after | 23-27 | 16-19 | 20-23 | 16-18 | 27-36 |
| Insert, 5,000 at once, before | 104-116 | 296-359 | 144-187 | | |
| Insert, 5,000 at once, after | 88-113 | 176-227 | 135-160 | | |
| Transaction, 1,000 rows, before | 19-25 | 25-26 | 24-31 | 16-19 | 26-34 |
| Transaction, 1,000 rows, after | 19-22 | 16-21 | 23-30 | 16-18 | 28-38 |
| Closure, 1,000 rows, before | 29-34 | 51-55 | 36-52 | 31-42 | |
| Closure, 1,000 rows, after | 24-35 | 35-45 | 40-48 | 27-37 | |
| Watch, 100 x 100 rows, before | 11-22 | 98-126 | 80-122 | 43-68 | 54-74 |
| Watch, 100 x 100 rows, after | 13-15 | 83-112 | 69-75 | 40-50 | 40-45 |

The native encoder must give the bytes of `json`, because a repeated insert is compared by them. It leaves floats outside
1e-4 to 1e15, subclasses and keys that are not strings to `json`. Two million random floats gave equal text.

A read ahead starts its timeout before the caller asks for the page. A caller that blocks its runtime for longer would get
a timeout from a healthy node, so a read ahead that has failed is repeated within the caller's own timeout.

| Not kept | Why |
|---|---|
| `RawValue::from_string_unchecked` instead of a writer | Its safety would rest on public fields, and it allocates for each row |
| Node.js: probe every 16th byte for long runs of digits before the exact search for large integers | Built: 1.9% of the samples against 2.4%, since hexadecimal strings send many pages to the exact search |
| Node.js: parse in parts of 200 rows, or escape to ASCII for one-byte strings | Timed on prepared text: 225-329 and 223-354 ms, against 253-356 |
| Python: untrack the results, or move them to the oldest generation with `gc.freeze` | A cycle that the caller adds would leak, and the second changes the application's collector |

## The cost of a request, second pass

One asyncio process that sends 50 inserts a second uses 710-810 µs for each. With the client replaced by a future that a
timer completes it uses 470-500, and with only the sleep 260-280. So a third was the client's, the rest asyncio's and the kernel's.

CPU µs per request of on-sale workers at 37 requests/s. All versions ran at the same time, 12 workers each.

| Version | Python | Node.js |
|---|---|---|
| Before | 858 | 1,005 |
| Python: the reader callback resumes the task, without a `Future` and another iteration of the loop. Node.js: one promise fewer | 836 | 1,005 |
| With link-time optimization | 786 | 948 |
| Three later runs, before | 942, 1,001, 1,011 | 1,103, 1,151, 1,160 |
| The same runs, after | 844, 900, 913 | 1,022, 1,072, 1,065 |
| The same runs, with timer callbacks instead of `sleep` in the benchmark's worker | 816, 869, 877 | 992, 1,068, 1,041 |

- **The guess that the extra iteration was 15% was wrong** at this rate: the code of the loop is still cached when it runs.
  It matters in a burst: with the encoder, 5,000 inserts use 117-166 ms of CPU instead of 133-269, where `asyncio.gather` of
  5,000 plain futures uses 35-120. The tests also pass on uvloop and on Python 3.14, and cancellation works under AnyIO.
- Link-time optimization about doubles the time that building a package takes, to two minutes on 8 busy cores.
- The change to the benchmark's worker gained 3% or less and was not kept, so that its figures stay comparable.

## Large results, third pass

The aim was twice Rust's time for a large read. On an 8-core VM, Rust scans 50,000 rows in 36-42 ms, Python in 409-560 and Node.js in 305-354.
Creating the objects alone takes 121 ms in Python (`marshal.loads`, collector off) and 155 in Node.js (`JSON.parse`), so no decoder can reach that aim.
In a profile of the Python scan, a third is the one collection that follows the pause, and a sixth is the kernel, with 19,000 page faults.
Rust itself takes 288-599 ms once it parses the rows into `serde_json::Value`, which the benchmark now has as a column.

What does reach it is doing the same work as Rust: `scan_page_json` returns a page as text, for an endpoint that relays it.
Python then takes 53 ms and Node.js 61, against Rust's 36 in the same run.

With 400 workers on 32 cores and the earlier data path, hold p99 was 0.8 to 1.3 ms above Rust's in Python and 1.1 to 3.1 in Node.js, and 1 to 4 above with
the workers on their own machines. Those runs were not repeated, and [the figures of 0.3.0](figures-of-0.3.md) now have only the 8-core runs, where the gap is 6 to 12.

## What the host executor gains by itself

`runtime/host` is a second executor beside Tokio, so it was measured again in one build, with a temporary switch that
spawns the driver as an ordinary task of the background thread. 40 workers at 1,500 writes/s on `brief` shared an 8-core VM
with the nodes. Each cell has five pairs of runs, the last two in reverse order. CPU time and time slices are per request,
from `schedstat` of all threads of the workers over 5 s. The checker found no violation.

| Client | Driver runs on | CPU µs | Time slices | Hold p99 in ms |
|---|---|---|---|---|
| Python (asyncio) | The host's thread | 723, 659, 590, 736, 783 | 2.1-2.3 | 78-85 |
| | The background thread | 738, 694, 513, 770, 862 | 4.0-4.3 | 79-90 |
| Node.js | The host's thread | 964, 812, 774, 935, 1,016 | 2.4-2.7 | 77-89 |
| | The background thread | 1,116, 875, 735, 976, 1,099 | 4.3-4.7 | 80-91 |

It halves the time slices and uses less CPU in four of five pairs. The median saving is 4% in Python and 7% in Node.js,
less than the 13% above and less than the VM's drift between pairs. Latency does not differ measurably.
It stays for now, since both bindings wait through its poller and the switch did not remove that part. If its 557 lines
need real maintenance, this gain does not justify them. Blocking Python calls and bursts were not measured.
