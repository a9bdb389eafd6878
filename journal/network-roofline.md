# The limit on separate machines

## Problem

One machine answered 600,000 writes/s, but three nodes on separate machines answered 70,000-80,000 of 100,000/s from 60 worker machines.
Times are in ms; a pair is p50 / p99. All nodes have 8 cores and use TLS, and the store is `brief`.

## What the network carries

One 8-core machine against eight others, 4 s of each pattern. The network is tunnelled through the machines' own CPUs, with packets of up to 60 kB.

| Pattern | In | Out | Round trip | Cores |
|---|---|---|---|---|
| Bulk, one way at a time | 464 MB/s | 727 MB/s | | 1.8-2.4 |
| Bulk, both ways | 317 MB/s | 316 MB/s | | 2.7 |
| Echoes of 300 bytes, 8 in flight | 4,900/s | 4,900/s | 1.7 | 1.2 |
| 64 in flight | 32,000/s | 32,000/s | 2.0 | 2.4 |
| 320 in flight | 62,000/s | 62,000/s | 4.8 | 2.8 |

So a small packet costs as much as 5 kB, and a write of 310 bytes that travels alone costs 16 times its size. Both share one tunnel thread.
Adding their shares, a machine is full at about `MB/s ÷ 630 + packets/s ÷ 124,000 = 1`, with both directions summed.

## What a write costs

From the counters of each socket, at 100,000 writes/s unless stated. A third of the clients are the leader's own.

| Link | Bytes a write | Packets a write, before | Now | Now, at 400,000/s |
|---|---|---|---|---|
| Client to node | 310-330 | 1.05 | 0.29 | 0.08 |
| Node to client, with acknowledgements | 45 | 0.74 | 0.29 | 0.08 |
| Follower to leader | 305 | 0.02 | 0.03 | 0.01 |
| Leader to each follower, compressed | 155 | 0.01 | 0.01 | 0.003 |
| Slots, without repeats | 150 | | | 0.003 |
| Slots with repeats: 3,000 at peak load, 580 at 200,000/s | 650-870 | 0.01 | 0.02 | 160-210 bytes |
| Checkpoints, from one follower | 120-150 | 0.003 | 0.004 | 0.003 |

| The leader's machine | MB/s in, out | Packets/s in, out | Share by the formula | Cores: node, tunnel thread |
|---|---|---|---|---|
| Before, 100,000/s | 32, 98 | 37,000, 25,000 | 0.71 | About 2.4, 0.8 |
| Before, 222,000 of 400,000/s | 70, 124 | 76,000, 29,000 | 1.15 | About 2.8, 0.9 |
| Now, 100,000/s | 32, 119 | 13,000, 13,000 | 0.45 | 2.4, 0.6 |
| Now, 396,000 of 400,000/s | 125, 193 | 14,000, 15,000 | 0.74 | 4.1, 0.7 |

**The clients' packets were the limit:** nine tenths of all packets, and none of the slot policies that [slot-rate.md](slot-rate.md#separate-machines) compared could change that.
Now the leader's bytes are two thirds of its load. It must receive each write once and send it three times, to the store and to two followers: 310 + 475 bytes, against the measured 315 + 490.

## Grouping writes

A client sends at the [advised interval](../docs/design/placement.md#how-often-to-send). The node needed no rule of its own for verdicts, since writes that arrive together commit together.
400 workers on 10 machines, single runs:

| Build | 100,000/s | 200,000/s | 400,000/s offered |
|---|---|---|---|
| Before | 84 / 163 | | 222,000/s, 147 / 882, the rest refused |
| Grouping alone | 93 / 136 | | 267,000/s, 108 / 1,223, the rest refused |
| With credits | | 97 / 139 | 367,000/s, 191 / 1,105 |
| With credits, and at most 50 MB/s of slots with repeats | | 103 / 133 | |
| With credits, and no repeats | | | 391,000/s, 138 / 1,001 |

- **A wrong guess:** that the repeats cause the queue at peak load. With a limit of 20 MB/s the queueing delay stayed at 2 to 3, and holds took 59 / 82 against 50 / 71.
- **An interval from the load alone** was not built. It would cost 15 ms at 300,000 writes/s on one machine, where packets are cheap. With the measured delay, alternating runs on
  one machine were no slower: p99 84-108 against 117-125 at 100,000/s, and 93-151 against 114-251 at 150,000/s, together with [placement](placement.md).
- **On links of 200 Mbit/s** the queue consists of bytes, and an interval of 16 raised the median at peak load from 70-74 to 77-81. So a node now leaves its clients 8,000 messages a second,
  which is an interval of 4 there. That limit was not timed; it does not bind with 133 clients a node. With neither grouping nor gathering, p99 there was 154-258, against 133-232 before credits
  and the latest slot policy; the cause was not isolated. At 60,000/s offered those links answer 49,000-53,000/s, against 47,000-48,000.
- **Nagle's algorithm** was not tried. It groups by the round trip, which is too short here, and stalls on delayed acknowledgements.

## What is left

`docs/reference/multi-machine.md` has the final figures. At 400,000/s the leader sends 193 MB/s, the queueing delay is 20 to 90, and p99 follows the slowest machine.

- In two runs one follower received only 9 and 30 MB/s from the leader, fell behind and lost its clients. Both had the same pair of machines; the cause was not isolated.
- Compressing forwarded writes would save the leader a third of its input, and relaying the stream through the standby a third of its output. Neither was built: the first costs CPU on every
  network, the second a round trip for a third of the clients, and runs here vary by more than either could gain.
- With a node on each of the 60 worker machines, peak load gave 55-61 / 89-97 in three runs, against 55-56 / 87-91 before placement and credits.
- At peak load, a hold that takes over 50 ms makes its client ping, which adds a fifth to its packets. That ping is what detects a paused node.
