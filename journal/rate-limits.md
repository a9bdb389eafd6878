# Rate limits

## Problem

With three nodes on two cores each and the national preset at scale 0.5, holds took 176 / 9,696 ms (p50 / p99), and 5,000 clients reconnected 45,000 times in 10 s.
Credit could not help: a connection has less than one order in flight, and reads need none. So the excess queued in the nodes' sockets, ahead of the pings. Clients took the silence for a failure,
moved, and sent everything again.

## Choice

The node measures the lateness of its threads and its link, and tells the connections that use the most how often to send reads and bulk writes.
