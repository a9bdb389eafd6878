# The pace of an index build

This pacing was replaced; see `background-work.md`.

## Problem

The interface benchmark built an index of 30,000 rows in 1.4 s on an idle cluster without storage latency. At that rate
one hour of orders takes 45 minutes. The leader indexes 512 rows per step, and a step was due every 10 ms. No timer
was set for it, so an idle leader ran it only when something else woke it, and a loaded leader built faster than an idle one.

## Options

`slotdb create-index` on 600,000 imported rows of 300 bytes, with three nodes and the emulator (`brief`) on one 8-core
VM. For the loaded columns, 100 workers on the same VM sent the peak load for 8 s without a build, then for 8 s with one.
A build that outlasts those 8 s finishes idle, which raises its rate. The checker found no violation.

| Time between steps | Runs | Rows/s, idle | Rows/s, loaded | Hold p99 in ms, without | With a build |
|---|---|---|---|---|---|
| 10 ms, without a timer | 6 | 29,000-34,000 | 37,000-43,000 | 72-77 | 71-83 (0 to 11% more) |
| 1 ms, plus 50 µs for each submission, up to 10 ms | 1 | 165,000 | 89,000 | 77 | 91 (18% more) |
| **1 ms, plus 100 µs for each submission, up to 10 ms** | 5 | 154,000-214,000 | 67,000-68,000 | 71-77 | 73-80 (2 to 8% more) |

Without storage latency, the idle rate rose from 20,000 to 228,000 rows/s (one run each).

With 100 µs, the steps are 10 ms apart from 9,000 writes/s on, so the peak load meets the same pace as before. 50 µs
was too close to the allowed 20%. Larger steps were not tried: each one occupies the leader's only thread, so their
length is added to the latency of the holds that arrive meanwhile.

A fast build could fill memory faster than checkpoints empty it, which makes nodes refuse writes. So the faster pace ends
while the state in memory exceeds a quarter of its limit. Reading the next 4,096 rows during the current steps is not built.
