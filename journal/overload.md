# Overload

The send windows and the client throttle below have been replaced by [credits](credits.md).

## Problem

The first run far past the peak, 150,000 writes/s with the nodes short of CPU, did not level off. It
fell to 5,800 acknowledged writes/s with 11 leader changes, and direct rows became visible up to 16 s
late. No verdict was wrong. Four feedback loops were behind it.

All figures here are single runs of `slotdb bench onsale` on a 32-core virtual machine that other
work also loaded, so they show which way a change went and not its size. The changes were not
measured one by one on a quiet machine.

| Loop | Evidence | Change |
|---|---|---|
| A fixed limit of 32,768 pending intents a node is a queue of seconds | 97,000/s with hold p99 1.3 s and visibility 1.5 s | The limit follows queueing delay (`node/admission.rs`) |
| A slow leader made `auto` inserts take the inbox too, adding work | 176,000 direct acknowledgements in the collapsed run | A backlogged node does not add the direct path |
| Every transaction carried all of its client's unfolded rows, so traffic grew with the square of the fold delay | Decoding intents was the top of the profile at 5,300/s | A transaction with more than 32 rows to attach waits for their fold |
| Clients that had changed node retried refused writes every 50 ms, on top of new ones | Found by reading the client | Retries back off, and the client refuses new writes meanwhile |

Two more things mattered at saturation:

- **The leader sequenced its whole backlog in one step.** Slots fell to 30 a second, of 1 MB each,
  and verdicts and heartbeats waited as long. It now takes 512 submissions a step.
- **The load generator displaced the database.** 400 runnable workers each got the same share as the
  sequencer's thread: nodes used 0.3 cores each while 100,000 writes/s were offered. Workers now run at
  nice level 15.

Before those two, an otherwise idle machine gave 52,000 to 78,000/s at 200,000 offered, with hold p99
of 2 to 4 s. After them and the hash index in `state-layers.md`, a busy one gave 187,500/s with p99 283 ms.

## Admission: options

| Option | Why not |
|---|---|
| A small fixed limit | One client that starts 10,000 inserts at once is refused by an idle database |
| Refuse while the oldest pending intent is too old | One intent that waits for a load closes the node |
| Refuse everything while delay is high | The signal lags by the delay itself, so the queue would drain and the leader idle |
| **Shrink the limit to rate times target delay while even the fastest answer is late** | Chosen. The store's own latency is subtracted, so a slow store causes no refusals |

Only the last was built.

## Wrong guesses

- Page faults looked like the limit, since page zeroing was 12% of one profile. Stopping the allocator
  from returning memory gave 83,000/s against 97,000/s, and with huge pages too, 155,000/s against 187,500/s.
- Scheduling priority with `nice` had no effect between login sessions, which Linux schedules as groups.
  Several early runs measured the compilers beside them.

## A fifth loop: the inbox had no bound

With 16 busy loops beside the cluster on 8 cores, 2.68 million of 2.94 million orders were acknowledged
through the inbox and became visible up to 235 s late. Lagging nodes kept acknowledging, and clients
that changed node took their rows out of the pending count that admission limits. A node now closes the
direct path while its oldest acknowledged row is unfolded for 800 ms or its own state is that stale.

## Scans

At 40,000 scans/s of 200 rows, hold p99 was 2.1 s and 28,000 scans/s were answered. Each scan copied up to 200 rows
from every layer and from the checkpoint, and verdicts queued behind scans on the same threads. Narrowing the range
for older sources and giving reads their own threads, together, gave 100 ms and 36,700/s on the same busy machine.
Before them, an idle machine gave read p99 of 15 to 322 ms for `local` and 105 to 712 ms for `strong`.

## The direct path under starvation, again

Peak load for 45 to 100 s on 8-core machines, with nodes, workers and busy loops all at one priority. With 16 loops,
the case that had given 235 s, there was no violation and no leader change. So the test was made harder, with 40 loops.

| Route | Change | Writes/s | Late rows | Leader changes |
|---|---|---|---|---|
| `auto` | None | 12,633 | 15,266 | 0 |
| `auto` | A verdict slower than 266 ms marks the leader as behind; the rule is checked again at the acknowledgement | 12,771; 14,785 | 0; 0 | 0 |
| `direct` | The same | 4,031 | 152,654 | 6 |
| `direct` | Resends back off from 1 to 8 s; a verdict slower than 400 ms closes the path | 9,361; 4,737 | 0; 24,674 | 0; 3 |
| `direct` | Rows of clients that have left still count as unfolded | 12,765; 12,840; 8,379 | 0; 0; 897 | 0 |

The number of pending submissions had been the only sign of a backlog, but admission holds that number down, so it
stayed under the limit while verdicts took seconds. The causes in the last two rows were found by reading, and the
machines differ in speed, so these runs show a direction only. The remaining late rows are probably acknowledged just before
the leader slows down; no rule at the acknowledging node can foresee that.

## A saturated network link

### Problem

Release `f8064f9` fell to 57,000-74,000 of 120,000 writes/s on one set of machines, and once to 3,000/s
([multi-machine.md](multi-machine.md)). On the next set it did not: 112,000 and 126,000/s. The tunnel's speed varies too much to
debug with. A cap of 200 Mbit/s on each node reproduced it at will, and showed that it was worse than known. The ordinary peak load
needs 90 Mbit/s without repeats, yet had a hold p99 of 1,410 ms. At 60,000/s the cluster had not emptied its inbox 60 s after the load ended.
`benchmarks/slow-link` does the same on one machine in 25 s. An earlier attempt had shaped the one loopback device that all
processes share, which limits the wrong thing.

The counters of each link showed these loops:

| Loop | Evidence |
|---|---|
| Repeats never fell below 64 KiB a slot, 15 MB/s, and a rate limit does not bound a queue | The leader sent at the link's rate at 15,000 writes/s |
| Admission subtracts the store's latency, which included the link's queue, and it took a second to fall from 65,536 | Seconds of pending writes, each resent and copied to the inbox |
| A follower that missed the leader for 300 ms read the log, repeats included, and the round never reached the end | Its link stayed saturated with four clients on it |
| A closed socket still delivers its buffer, beside the copies on the next connection | Clients sent 2.5 times the offered bytes; links were saturated after the load ended |
| A refused write has already crossed the link | At three times capacity the requests alone filled it |

### Options

Single runs of 10 s with 100 workers, on a machine that was also compiling. Each row adds to the ones above it, so
a change's own gain is the difference from the previous row. A cell is thousands of writes/s and hold p99 in ms.

| Change | 200 Mbit/s, 15,000/s | 200 Mbit/s, 60,000/s | 100 Mbit/s, 60,000/s |
|---|---|---|---|
| Release | 15.3, 656, with refusals | Collapses (separate machines) | |
| A send window at each node, and a window of PUT bytes for repeats | 15.0, 138-181 | 40.9, 1,427 | |
| Additive growth after a decrease; admission falls from the pending count | 15.1, 149 | 38.9-47.2, 757-3,152 | 8.8-20.4, at the timeout; 119,000-237,000 unknown |
| An unneeded round is cancelled; a refused client sends less | | 46.9, 878 | 17.9, 4,499; 6,495 unknown |
| The leader sheds clients; forwarding is paced; [adaptive timeouts](slow-leaders.md) | 15.0, 121 | 47.3, 510 | 7.0, at the timeout; 459,000 unknown |
| Sockets are reset on close; late verdicts throttle the client; the target is 50 ms | | 49.1, 446 | 21.4, 4,899; 63,000 unknown |

The capacity of a 200 Mbit/s link is about 50,000/s, and 120,000/s offered gave 49,300 at p99 506. The last column is three times the capacity
of 100 Mbit/s, where the requests alone take half of every link. It keeps its rate now, but some clients still time out.

On 24 machines without a cap, at 120,000 and 240,000/s offered, in thousands of writes/s:

| Build | 120,000 | 240,000 | Observation |
|---|---|---|---|
| Release | 112, 120 | 122, 126 | |
| Both windows and the client throttle, target 25 ms | 79 | 99 | Stale followers refused local reads, so clients gathered on the leader: 61,000 packets/s against 13,000-16,000 |
| With shedding and pacing | 106 | 106 | The tunnel's own delay kept the windows small |
| Target 50 ms | 119 | 182 | The leader had shed nearly every client |
| The same with 60 one-core worker machines | 84 | | Now both followers were saturated and the leader idle |
| Shedding only if PUTs are delayed too, same machines | 114 (release 118) | 127 | Chosen. It sheds little on this network, and gives up the 182 |

### Why this design

- **Windows, not rates.** A limit on bytes in flight bounds the queue at once, before any signal arrives.
- **Waiting, not refusing, at the window.** A small admission limit would do the same, but an idle database would refuse a burst.
- **The followers' lag as the signal.** PUT latency alone cannot tell a slow store from a full link, and needs a threshold of 1.5 times
  to survive noise. The lag is near 0 on a healthy link and needs no new message, since pings carry positions.
- A baseline of the lowest recent latency, as in delay-based TCP, was considered and not built. It would throttle every slow episode of the store.
- A limit on the leader's new batches was not built either. It makes batches larger, and the send windows already bound them.

### Wrong guesses

- The proposal in `multi-machine.md`, rounding the repeat depth down, addresses one loop of five.
- Checkpoint downloads looked like the reason for the followers' saturated links. The emulator's counters showed 5 MB of them in 190.
- The lag of all followers was taken for the leader's link. It is also what saturated followers look like.
- The first version took a failover's backlog for overload. On 60 nodes both limits fell to their minimum, about the offered rate, so one
  backlog took 2.6 s to drain and 13,031 writes were refused in six failovers. With the limits fixed for 1.5 s: 986 ms and none.

### Left open

Clients never move back to a leader that has shed them, and none moves from a saturated follower to an idle one.

### Three later corrections

- **The window grew too slowly for a step to 300,000/s:** the first second had a p99 of 430-1,230 ms, against 126-132 with the window forced
  open. Answers now double it in each round trip. The first attempt accepted any answer within the store's current latency, and had two bad runs
  on limited links, for which the next two items are as likely a cause. The gain was not isolated, and starts at 250,000/s still refuse writes at times.
- **Using the shedding signal for the leader's own window was wrong.** Three of five runs gave 55,000-63,000/s, more than the link can stream, at p99
  2,800-3,800 ms. Probably thirty PUT connections took the link from two streams, so the PUTs stayed fast while the followers fell behind. The window follows the lag alone again.
- **A node that had just started also held its limits for 1.5 s.** With the load starting in that time, six runs gave 31,000-47,000/s at p99
  442-4,879; with a pause before the load, four gave 48,400-49,800 at 390-893. The limits are now held only if writes were pending:
  46,800-50,400 at 437-1,106 without the pause.

## Late verdicts of costly writes

With a lane for costly writes, a late verdict no longer shows a queue. 300 HTTP callers that incremented a row of 1 MB made the node's one client
refuse 5,042 of 5,670 holds from the same address. An import of 200,000 uncached rows stopped for the same reason: its late batches lowered the
limit, and it gave up after six of its own client's refusals in 3.1 s. Both causes were found by reading; the node's refusals were not counted.

| Option | Result |
|---|---|
| Ignore a verdict that a later write has overtaken, as the send window does | Not built. The first cheap write after a pause would still be refused |
| Drop the rule | Not built. A saturated link would again end writes by their timeout |
| **Count a small write's late verdict only if a ping, or the client's own queue, is slow too** | Chosen. 0 of 1,114 holds refused, p99 146 ms |

Large writes have their own limit, which every late verdict lowers, so an import still adapts. It now retries refusals without a limit, and finished in 30 s.
The cost is that nothing in the client limits a flood of small costly writes: past the leader's rate they end by their timeout.

Each late verdict of a burst also halved the limit again, so 100 of them left it at 8. A limit is now halved once for the requests that were waiting, which leaves 49.

A wrong guess: the limit also falls with each refusal of a burst, and that was suspected of lowering throughput under overload. It only falls to what the node
accepted. `tests/throttle.rs` offers three times a bottleneck's 60,000 writes. With a refusing node, 59,860 are answered before and after these changes;
with a queue on the link, 58,668 before and 59,856 after.

With 1,000,000 writes/s offered for 6 s at a load average of 56 to 125, three alternating pairs acknowledged 276,000, 237,000 and 409,000/s before, and
169,000, 260,000 and 240,000/s after. The workers were short of CPU in most of them, with a median lag of 4 ms to 3.3 s, so they show no gain and
exclude no loss. One more run after the change, with a lag of 0.7 ms and a trace of the send window, gave 645,000/s with the sequencer's thread at 0.82 cores.
The trace shows that one late sample can halve a window, which then needs 1.2 s to recover. That was left as it is.
