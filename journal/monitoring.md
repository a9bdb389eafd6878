# Naming the cause of slow requests

## The problem

An operator who met a slow on-sale had one latency histogram and request counts. Nothing told the store from a contended key, a costly client,
a node without CPU or a cold cache. The node's thread and the sequencer limit the capacity, so neither could do work for each write.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Where a write's time goes | After each step, the sequencer's thread multiplies the entries in each stage by the elapsed time. That is the sum of their times, from three positions | Timestamps on each write: clock readings on both limiting threads, and a larger peer message |
| Hot keys | A random sample in the connections' tasks, where a write is decoded anyway. Its interval doubles within a window, so a step from idle to a million writes takes about 10,000 samples | A sketch that sees every write. Collecting only while `status` runs, which leaves the metrics without table rates |
| Costly clients | Exact counts for each connection, plus the cost that the scheduler already measures above the base class. `status` joins the two by a hash of the writer id, since the id would let its reader abort that writer's intents | Bytes alone: a field update of a 200 kB row is as small as an order, and the test has that case |
| A starved node | The lateness of a 25 ms timer on the client threads | The kernel's run-queue statistics: Linux only, and blind to a paused process |

A key that many writes commit to is listed but is no cause, because writes take no lock. Only its rejections slow anyone down.
A starved node also measures the store as slow, so its store figures are ignored.

The rules have fixed thresholds. They are in the command and not in the nodes, so they steer nothing and can change without an upgrade.
An idle node's timer is late by 4% of the time, which is its resolution; the threshold is 25%. The test of the five causes passed with two copies of it
and six busy loops on two cores.

## Cost

One machine with 8 cores, `brief`, 12 workers, 8 s a run, old and new alternately. The whole change was measured at once.

| | Before | After |
|---|---|---|
| 15,000 writes/s: hold p50, ms | 40.9, 40.6, 40.8 | 40.7, 40.5, 40.4 |
| Hold p99, ms | 52.9, 52.7, 53.6 | 53.2, 54.4, 52.5 |
| Nodes' CPU for a write, µs | 138.9, 136.9, 135.5 | 137.0, 133.1, 134.6 |
| 200,000 writes/s, which saturates the machine: hold p99, ms | 428, 309, 178 | 209, 295, 133 |
| Nodes' CPU for a write, µs | 18.8, 18.8, 17.0 | 18.1, 17.8, 18.1 |

The difference is within the noise. The capacity on 32 cores was not measured.

As a check of the stages: at 500 writes/s they sum to 64.9 ms (10.0 for a slot, 54.9 in the store), and the separately measured mean is 64.7.
At 15,000 they sum to 40.0 against 39.5.

## The bill against the prediction

Dollars a month from `slotdb status --sample-ms 60000` under the on-sale, against `slotdb doctor` before and after its constants were corrected.

| | 500/s: measured | Before | After | 15,000/s: measured | Before | After |
|---|---|---|---|---|---|---|
| Requests | 786 | 812 | 812 | 13,186 | 13,264 | 13,271 |
| Traffic between zones | 20 | 24 | 21 | 454 | 727 | 637 |
| A NAT gateway | 84 | 60 | 52 | 6,206 | 8,327 | 6,376 |

The guess of 0.9 log bytes for each byte of a row was too high: followers receive 169 bytes for a write, and the archive stores 150. It is now 0.65.
A write and its verdict take 355 bytes, so their overhead is now 100. Downloads had been left out.

Two differences remain. The 12 workers all used the leader, whereas the prediction forwards two thirds of the writes, as with clients on separate machines;
without that it is 450. At 500 writes/s the store moves about 0.27 MB/s more than predicted, probably for checkpoints and compactions. Seven days of storage cannot be
measured in a minute, so that item is checked only by the archive's bytes for a write.

## What failed

The `prometheus` package of conda-forge has no `promtool`, so the check unpacks Debian's. In that version a rule test without an explicit
`interval` fired no alert, which only the failing half of each test showed.
