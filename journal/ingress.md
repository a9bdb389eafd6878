# Ingress

The send windows and the client throttle below have been replaced by [credits](credits.md).

## Problem

The way from a client's socket to the leader and back was built for a tenth of a million writes a second, and for clients that all
behave alike.

| Fault | How it was known |
|---|---|
| A write was decoded, measured, encoded and decoded again, and entered in two hash tables under a 24-byte id | Reading, and the profile below |
| Three limits refused writes (admission, the driver's queue, the pending bytes), and each refused whoever came next | Reading. 150,000 writes/s on a busy machine had 50,000 and 175,000 refusals in 6 s |
| One queue waited for the send window, so a flood delayed every connection | Reading |
| A request that waits seconds in the leader's costly lane would fill the window, lower it, and close the direct path | It follows from that lane |
| A resend that a lookup answered counted as a round trip of 0 ms, and stopped the window's fast growth until a restart | A unit test |
| Four sweeps visited every pending write in one step, and one sorted them | Reading |
| A submission of 8 MiB holds a link of 200 Mbit/s, and its pings, for 330 ms | Arithmetic |

## Roofline

For one write of 330 bytes through a follower:

| Step | Thread | Unavoidable | Estimate |
|---|---|---|---|
| `recv`, and the wake-up before it | Connection | About 5 µs a read, shared by its writes | 0.5-2 µs |
| Copy, decode, validate | Connection | One copy and one pass over the JSON | 0.5 µs |
| Keep, look up, queue | Node | About 4 cache lines that another core wrote | 0.2 µs |
| Forward | Two link tasks | Two copies in user space and two in the kernel | 0.3 µs |
| Find the verdict, free | Node | 4 lines that are 50 ms old | 0.2 µs |
| Encode and `send` | Response task | About 5 µs for each connection and batch | 0.6 µs |

So system calls decide the total, and only the client can make its groups larger.

## Bytes

`ClientRequest::Submit` already held a submission's encoding in one piece, so the client protocol and the inbox format did not change.

| Option for decoding without copies | Result |
|---|---|
| Borrowed twins of `Submission`, `Transaction` and their parts | Not built. Every new operation would be written twice |
| **A thread-local input that keys and values slice** | Chosen: 20 lines in `codec.rs`. It hides an argument, but only for the length of one call |

| Option for holding the bytes | Result |
|---|---|
| Slices of the socket's buffer | Not built. One slow or accepted request keeps the refused ones around it allocated, outside every limit |
| An allocation for each submission | Built first. Freeing it on another thread, and its shared header, were the top of the node thread's profile |
| **Short inserts share 16 KiB buffers; an insert that waits, and everything else, has its own** | Chosen |

CPU in µs for each write, over three nodes, at 150,000 writes/s from 24 workers. They are single runs on a 32-core machine with a load
average of 115 to 125 from compilers, so they show a direction only. The columns from the profile assume that its 2.5 s had the offered rate.

| Build | Node threads | Of that, ingress and the allocator (profile) | Client threads | Of that, the same (profile) | Refused |
|---|---|---|---|---|---|
| Forwarding bytes only | 8.2 | | 3.9 | | 174,562 |
| The new ingress, and the sequencer on its own thread | 3.8 | 1.2 | 3.3 | 0.8 | 0 |
| Shared buffers | 3.4 | 0.9 | 3.4 | 0.6 | 0 |

The first two rows differ by two changes, and the sequencer's is probably the larger. The pending table, the grouped inputs and the removal
of the write timer were not measured apart.

The pending table is a ring in arrival order, with an index of one page for 16 consecutive sequence numbers. A sorted queue for each writer was
rejected because a retry inserts in the middle, and an array for each writer because one id far ahead allocates the gap. The index still
hashes the writer id for each lookup: that takes a few nanoseconds, and the cost of the old table was its cache misses.

## Flow control

The node cannot tell which requests are costly: 100 bytes can update a row of 1 MB. But the way to the leader and back is first in,
first out, so **an answer shows that everything sent before it has left the pipeline**, as a selective acknowledgement does in TCP.
The bytes in flight are the difference of two offsets. An overtaken request counts only against its own connection, and its
latency is ignored. That needs no message from the leader, so credits were not built.

- **A queue for each connection.** It may always fill its equal share of the window, so a window full of slow requests stops no one.
- **Large submissions have a second window** of the same type, and travel in parts of 64 KiB when the link is otherwise idle.
- **The admission controller is deleted,** and so is the driver's. A connection is refused when its own oldest write has waited too long, or
  when it holds four times what is left of a fixed limit, as in the shared buffer of a switch. A connection whose requests wait for the node's
  thread is not read.
- **The idle window is 12 MiB instead of 4.5.** 500,000 writes/s on one node need about 10 MB, which is two doublings of its third.
- **The direct path judges the leader by small inserts only.**

A test, removed with them, ran these rules against a model of a leader.

### Wrong guesses

- Fair shares seemed enough against a flood of cheap writes. In the model the other connection was never refused, but waited 75 ms
  at the leader, because the window aims at a queue of 50 ms. The aim is now 10 ms while one of several connections has three quarters of the
  bytes, and the wait is under 40 ms.
- Every gap between answers was first taken for an outage, which restarts the wait that leads to a refusal. One run on a limited link then had a
  p99 of 6 s. A saturated cluster answering in bursts is the likely cause, so a gap no longer counts while the window has recently fallen.

### Limited links

`benchmarks/slow-link` with 24 workers for 10 s, under a load average of about 150. A cell is thousands of writes/s and hold p99 in ms.

The two builds of a row ran at the same time, in two pairs of runs. The new one also has the other changes of those minutes.

| Link and load | Forwarding bytes only | New ingress |
|---|---|---|
| 200 Mbit/s, 15,000/s | 15.2, 250; 15.1, 432 | 15.1, 215; 15.1, 289 |
| 200 Mbit/s, 60,000/s | 35.5, 7,627; 40.8, 5,685 | 43.3, 5,557; 48.4, 3,802 |
| 100 Mbit/s, 60,000/s | 19.2, 5,176; 19.8, 4,912 | 24.0, 3,676; 23.5, 3,741 |

Both builds are far slower than on a quiet machine, so the p99 of 6 s above may have been noise too. At a load average of 70, before
that correction, the second row gave 46.2, 1,660 and 46.9, 2,329 against 50.2, 1,654 and 49.6, 1,974.

## Left open

- The thread counts are unchanged. The client threads would need 1.7 cores at 500,000 writes/s, and there are six.
- A node that sees only costly requests cannot tell them from overload, and lowers its window until a cheap one passes them.
- Shares are by connection. A client with many connections gets many.
- More than a window of costly requests on one connection delays that connection's cheap ones.
