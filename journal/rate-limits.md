# Rate limits

[Read turns](read-turns.md) have replaced this control.

Times are in ms, and a pair is p50 / p99. Unless stated, a figure is one run of 6 s on a busy machine, with three nodes on two cores each, the load on other cores, and
`--preset national --workers 32 --request-timeout-ms 4000`. No run had a violation. *Before* is `1097a9c7`; later builds also have other changes to the nodes.

## Problem

At scale 0.5, holds took 143 / 3,864, and 5,000 clients reconnected 34,000 times in 9 s. Credit could not help: a connection has less than one order in flight, and reads need none.
So the excess queued in the nodes' sockets, ahead of the pings. Clients took the silence for a failure, moved, resent everything and opened their watches again.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Refuse the excess in the node | A refusal needs the same two system calls as a cached read |
| Read the sockets, and queue reads at a low priority | By calculation, the pings of 2,560 waiting connections alone fill a thread |
| A window of reads | One read in flight on each connection is already too much |
| **An interval that the node sends to the connections above an equal share** | Chosen. The excess costs the node nothing, and a hold passes it on the same connection |

A limited client waits 400 ms for a silent node, not 100. It keeps its limit across connections, and starts its reads with a window of 4.

## Results

| Load | Build | Holds | Holds and follow-ups without a verdict | Failed reads of buyers | Writes/s |
|---|---|---|---|---|---|
| Scale 0.1 | | 27 / 37 | 0 | 0 | All |
| And `--stored-rows 5000 --scraper-rate 300000` | Before | 64 / 3,955 | 5,741 | 24,882 | 5,800 of 9,600 |
| | After, two runs | 31 / 85; 31 / 67 | 0 | 15; 312 | All |
| Scale 0.5 | Before | 143 / 3,864 | 20,156 | 42,469 | 33,900 of 48,000 |
| | After, two runs | 52 / 99; 65 / 119 | 0 | 82,826; 130,253 | 41,600; 37,000 |
| Scale 0.1, and 1,500 connections of `wrk` that scan over HTTP | Second version of the control | 31 / 53 | 0 | 0 | All |
| 3,000 holds and 117,000 orders a second | After | 67 / 139 | 0 | 0 | 88,000 |

The scrapers got 5,400 reads/s before and 125,000 after. At scale 0.5, the p99 of watches fell from 6,882 to 15-22.

## What went wrong

| Version | Fault | Change |
|---|---|---|
| Decrease in every late round | The share fell to nothing while the sockets drained | No decrease while the typical flow has four times the share |
| Equal shares | Beside 3,840 connections of scrapers the share was below a buyer's load, and a third of the orders failed | A connection that only reads counts four times |
| Limits without a longer ping timeout | Scrapers still reconnected 25,000 to 46,000 times, on a slower machine | The 400 ms, and short rounds at the start of an overload: 1,900 times |
| Lateness alone as the signal, also the link's and a low credit limit | On [separate machines](national-on-separate-machines.md), threads are late at any load. 256,000 reads failed on nodes that used 4.4 of 8 cores, and none had before | A limit needs 85% utilization. The other two signals were removed |
| Growth that accelerates | It overshot every 2 s: holds 32 / 111 beside scrapers, and 81 / 253 at scale 0.5 | Growth in proportion to the spare capacity |
| Every scan is limited | The reads that check a resuming HTTP watch share one client, so watches were up to 4,366 late after a node was killed | They are exempt: 1,258, against 1,129 before |

Slices of 300 µs for the threads on a hold's path (`sched_setattr`) gained nothing. Nice level 5 for the `read`, `watch` and `storage` threads gave 44 / 152 against 65 / 1,066 beside scrapers, with the
third version above. It was not kept or repeated, since other programs would then starve reads.

## Compression

A seat map has about 8 kB. Over TLS, LZ4 lowered what the workers on separate machines received from 7.7 to 3.3 kB a read, verdicts and watches included. On loopback it cost the nodes about 7 µs a seat map,
so it is off without TLS. A codec that drops what a row shares with the previous one was not built: it would help only scans.

Those workers sent 350,000 and received 310,000 packets a second for 145,000 requests, before this change. A connection is idle for longer than the delay of a TCP acknowledgement, so presumably most messages get one of their own.
The profile of a follower's `client` threads is flat: waking and switching take 7% of the machine's samples, and no function of a scan over 1.1%.

## Why they are off by default

On [separate machines](national-on-separate-machines.md#later-builds), every version of the control failed reads at a load that the nodes could serve. At scale 0.55 on 12 nodes, the final one gave seat maps a p99 of 4,783 ms and failed 4,600 reads.
Without it, the run just before had p99 661 and failed none; holds were no better with it. A thread counts as busy while its hypervisor withholds the core, and all flows of the on-sale are equal, so every client is slowed.
The gain beside scrapers is real on dedicated cores, so `--rate-limits` keeps it. Counting only the threads' CPU time as busy was not tried.

## What stands in the way

- **The p99 beside scrapers is 30 to 48 above the unloaded one, not 15.** The control finds the capacity by exceeding it, and clients follow about three rounds later. The share then dips below a buyer's load, and seat maps wait up to 0.9 s.
- **Only a node's own threads are a signal.** A saturated leader or link does not slow the orders of the followers' clients, and credit cannot while each has one in flight. On links of 300 Mbit/s at scale 0.2, holds took 1,016 / 3,862, and no limit was set.
- **Reads fail after all nodes restart:** 28,000 to 46,000 at scale 0.4, before and after, while the store throttles GETs. Hold p99 over that run rose from 3,135 to 4,206-5,840. New clients with the old nodes gave 2,816, and one takeover came 2.8 s after the start instead of 1.3. The cause was not traced.
- **100,000 watches beside 96,000 writes/s,** with a follower killed, are 31 / 274 late and at most 1,258. The benchmark's HTTP client waits 100 ms or more before it resumes.
