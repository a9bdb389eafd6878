# The sequencer's own thread, and scheduling by cost

## Problem

One thread evaluated transactions and sent heartbeats, and ended a step after 512 submissions whatever they cost. 300 transactions
that each updated 250 fields of a 99 kB row caused 50 takeovers, because each new leader received the same submissions. The same thread
spent 2.8 µs on a write, which ended capacity near 350,000 writes/s.

## Roofline

A million writes a second leave each serial stage 1 µs, and about 0.7 µs if it is to have slack. For a new insert the sequencer must:

| Step | Memory touched | Estimate |
|---|---|---|
| Find the writer's record and append a verdict | Two lines, hot | 30 ns |
| Look the key's hash up in two generations of the overlay, and insert it | Control bytes in L2; one line written | 40 ns |
| Copy the entry, 330 bytes, into the batch | Six lines read that another core wrote, six written; sequential | 60 ns |

A seat hold, 13% of the writes, needs an evaluation of about 1.5 µs, which adds 0.2 µs to the mean. So the floor is near 0.35 µs. Everything else,
decoding, hashing, searching the layers and the tables' filters, encoding, compressing and freeing, can run on any thread.

## Options for the split

| Option | Verdict |
|---|---|
| Move the sequencer into a job and back for each step | Not built. It idles during two handovers in each step, and each handover is a wake-up of 10 µs or more on a virtual machine |
| **A state machine on its own thread, with messages to the node** | Built. The simulation delays each message at random. It gets a copy of the state's view with each commit, and keeps its own writer records, so it shares no lock with the node |
| A third thread for apply and ingress, so that control sees only headers | Not built. Apply takes 0.1-0.2 µs a write and is bounded by the size of a batch (`flat-batches.md`), so it cannot delay a heartbeat by more than a few milliseconds. It would put a queue between the log's position and the state's, which the takeover relies on being equal |

## Probes that do not expire

A probe used to be refreshed against each layer written since it ran, on the sequencer's thread. Now the overlay keeps every write after the oldest
probe that is still queued, committed or not, and one lookup in it validates a probe. At most 16 groups are prepared ahead, which bounds the overlay.

## Costly submissions

Cost is bytes received, parsed, loaded or logged, plus 256 for each key. Part of it is known only by evaluating, so a submission starts with a budget of
8 KiB and moves to the costly lane when it passes that. The attempt that is thrown away costs a few microseconds.

| Option for a transaction that parses up to 32 MiB | Verdict |
|---|---|
| Lower the limit | It would refuse transactions that the release accepts |
| Evaluate on a worker and validate the read set | The result depends on the batch's time (expiry) and position, and a conflict on one hot row would starve it, unless it locked rows |
| **Evaluate on a worker only to fill a memo of JSON results, then evaluate again in order** | Built. The second evaluation is the ordinary one on the current state, so the memo cannot change a verdict. The lane runs nothing else meanwhile, and only the lane writes large rows, so the memo stays valid |

The lane has no timer. Cheap work always goes first, and gets four fifths of the thread when both wait. What protects a cheap write's latency is the bound on
costly bytes that are uncommitted, 16 MiB, since batches commit in order. That bound clocks itself on the store's latency.

Flows are writers, not connections, because the leader does not know connections. All HTTP callers of a node are one writer, so a request's class
depends on its own cost and never on its writer's other requests.

## Measurements

CPU time of the sequencer's thread for each write at 150,000 writes/s from 24 workers, one run each, on a machine with a load average of 55 to 110:

| Change | µs |
|---|---|
| Its own thread, with inserts encoded by workers | 1.74 |
| Finished submissions freed by the next job, holds prefetched, and no small job while another runs | 1.06 |

The first profile was a surprise: 27% of the thread was waking workers, and 18% dropping reference counts of buffers that other threads had allocated.

## Two faults found by reading

- The overlay was released only when a commit arrived with no evaluation on a worker. Back-to-back evaluations left no such
  moment, so it grew, and each evaluation copied it. It is now also released before each evaluation.
- A flow that emptied did not advance the fair queue's virtual time. Two writers with one costly submission at a time kept a
  writer with a backlog at 1 of 300 turns. It now gets between a quarter and five twelfths in that test.

With tiny limits drawn for each node, 4,000 seeds had 106,790 turns of the costly lane, 11,962 evaluations on a worker,
70,912 loads past their permits and 54,540 that waited for a pool, with no wrong result.

## A page load that never finished

A loaded page was valid only for its checkpoint. In seed 73011, an index creation needed 0.2 to 1.3 s to load its first page, and a
checkpoint replaced the one that it read each time. It loaded the page 21 times in 16 s and held its pool's only permit meanwhile, so
the log advanced by two entries a second. Range checks load pages of the expiry index the same way.

| Option | Result |
|---|---|
| Leave the first rows to the background build | Not tried: a small table's index would not be ready on commit, and range checks gain nothing |
| Merge the page with the retired layers after its checkpoint | Chosen. The directed test needs 1 load, and did not finish in 100 before |

A page is still loaded again if a layer after its checkpoint has left memory, which takes 10 s unless the state grows by over 13 MB/s.

## Capacity on an idle machine

32 cores, three nodes, `brief`, one run each. The sequencer's share is of one core.

| Offered | Workers | Duration | Answered/s | Hold p50 / p99 | Sequencer | Node µs a write |
|---|---|---|---|---|---|---|
| 400,000 | 6 | 10 s | 373,000, 5% refused | 95 / 379 | 0.50 | 15.2 |
| 600,000 | 8 | 10 s | 598,000 | 91 / 170 | 0.71 | 15.1 |
| 600,000 | 24 | 25 s | 600,000 | 84 / 132 | 0.73 | 16.6 |
| 800,000 | 10 | 10 s | 707,000 | 105 / 523 | 0.79 | 13.9 |
| 900,000 | 24 | 30 s | 425,000; the CPUs waited 152 s for the host | 204 / 1,087 | 0.60 | 19.4 |
| 1,000,000 | 12 | 10 s | 711,000 | 247 / 1,187 | 0.77 | 14.4 |

Three runs of 60 s at 600,000/s from 24 workers, alternating with the release, answered 573,000, 596,000 and 598,000/s at p99 454, 293 and 198, with 4.6%, 0.7%
and 0.3% refused and 17-18 µs a write. The sequencer was 0.70-0.81 busy. So the 25 s run above was optimistic. The release, offered 300,000/s for 30 s, answered
282,000-300,000/s at p99 105-484 and 32-33 µs.

The goal of a million writes a second is missed. The sequencer takes 1.1 to 1.2 µs a write, three times the roofline, so one core ends at about 900,000/s. No other thread is above
0.7. Its profile is flat, and the samples are in code that first touches a line that another core wrote. No hardware counters were read, so memory latency
as the limit is an inference from that.

| Share of the sequencer, at 900,000/s offered | % |
|---|---|
| Overlay: lookup and insert of hashes | 22 |
| Reference counts of buffers that other threads share | 14 |
| Copying prepared entries | 10 |
| Stored rows of holds: layers and filters | 10 |
| Writer records | 7 |
| Evaluation itself | 5 |

In the first 10 s of a run another 16% is the kernel clearing new pages for batches; later that memory is reused. A guess that the emulator's bandwidth
was the limit, since two overloaded runs both ended near 300 MB/s, is unconfirmed: it used 1.3 cores at most.

The plateau of 710,000/s is below the sequencer's limit, and the run at 400,000/s had refusals with half of it idle. The suspect is the send window, which shrinks
when latency exceeds its base by 50 ms, or by 10 ms if one connection dominates, as one of two can. That was not isolated.

Not built, in order of expected gain: evaluating holds on workers and validating their keys against the overlay, as inserts are; adopting a prepared group's entries
by reference when all are valid; and a second level of buffers that keeps reference counts on one core.

The two lanes described here were replaced; see `measured-cost.md`.
