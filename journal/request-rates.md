# Staying within a provider's request rates

## Problem

Nothing bounded a node's requests as a whole. Garbage collection deleted 1,000 keys a request, as fast as the store answered, and
stores count each key against the limit that slots need. At one slot a millisecond on profile `s3`, the first collection cost
2,348 throttled requests, two leader changes and a hold p99 of 3.5 s. Table reads retried one by one, so a store that refused
them got 9,200 GETs a second and refused 3,700.

Unless noted, figures are single runs at 15,000 writes/s on 8 cores, measured after the first collection began. Runs marked †
shared the machine with one or two others, so their counts are more telling than their latencies.

## Deletes

| Option | Result |
|---|---|
| A constant rate | Not built. 500 keys/s falls behind on S3, and 1,000 is the whole limit on Google Cloud Storage |
| A rate that grows until the store refuses | Not built. It finds the limit by getting slots refused, and the collector is usually not the leader, so it never sees those |
| The log's mean rate over the retention | Not built. With a long retention it lags far behind a burst |
| Spread each pass over 20 s | Chosen. A pass finds the garbage of the one before, so the rate settles where garbage arises. On `s3`: no throttled request, 923 keys/s deleted beside 986 PUTs/s, hold 26 / 35.5 |

On `gcs` a slot costs two of 1,000 writes a second, so 1,000 slots a second cannot last.

| On `gcs` † | Throttled requests | Hold p50 / p99 | |
|---|---|---|---|
| 1 ms; deletes settle at one refusal in 32 | 3,949 in 150 s | 56 / 309 | Deletes took the whole limit, and p50 reached 190 for seconds |
| 1 ms; one refusal halves them, down to 500 keys/s | 6,484 in 200 s | 50 / 232 | Chosen. The 10 s means of p50 stay under 76 |
| 2.5 ms, with the first rule | 0 in 60 s | 52 / 98 | The default for `gs://` |

The wrong guess was that equal rules share the limit. A bulk delete is admitted whole and the slots after it are refused, so deletes
see few of the refusals that they cause. They still take about 700 of the 1,000, and the two rates swing with the period of the retention.
Letting deletes yield without a floor would break the erasure bound, since a log that probes the limit always causes refusals.
On `degraded`, whose errors are random, the chosen rule kept the bucket at a steady 65,000 objects.

## Reads and other background work

Each response moves a rate by a fixed step, up or down. The ratio of the steps is the share of refusals at which the rate settles, so two
ratios give a priority without a scheduler. Halving at every refusal was rejected on paper: the 10% random errors of `degraded` would
take reads to the minimum. A limit on concurrency was too: a fast 503 frees its permit at once, and a stalled request keeps one.

With 512 concurrent readers on `s3`, which serves 5,500 a second, the GETs sent fell from 9,209 to 6,286 a second and the refused ones from 3,704 to 785.
The first refusals lower the background rate too far: in simulated time it averaged 2,500 a second over the next seconds before it settled above 5,300.

## One write a second to a key

- Delaying every inbox delete by a second was rejected, because each search reads every object. Deletes wait only after one has failed.
  On `slow` with route `direct`, all throttled requests together are now 150 in 30 s, against 120 without that route; about 2,000 deletes failed before.
  Most orders are acknowledged as stored: 369,555 of about 415,000.
- The start-up probe checks each condition on an object of its own. A node starts in 2.7 s instead of 4.8 on `gcs`, and in 4.2 to 5.6 s instead of 7.8 to 8.6 on `slow`
  (three alternating runs). One of those seconds waits for the probe's deletes, so that a short command leaves no object.

## Warm connections

Keeping 81 connections open against a timeout of 5 s costs $21 a month on each node. DELETE is free, but it counts as a write and leaves
markers in a versioned bucket. So only the standbys warm, with at most one HEAD for each recent log entry. Idle requests fell from $92 to $62
a month, of which the listing of the inbox is $33. On `slow` at 500 writes/s, 1,617 HEADs went with 13 new connections in the whole cluster.

## Sequential names

A hash in slot names would let Google and Azure spread the log over partitions. It was not built: collection lists the log from a number
on, and it is a change of the stored format whose gain no emulator can show.

## An idle cluster

Three idle nodes on `brief` cost $62 a month. Requests a second, from the emulator's counters over 240 s:

| Request | Before | Now | Dollars a month | What bounds it |
|---|---|---|---|---|
| LIST of the inbox | 2.5 | 1.44 | 32.9 to 18.9 | A stored row of a node that dies unseen is folded within 1 s, if its LIST, GET and PUT take 100 ms each |
| PUT of the lease | 1 | 0.34 | 13.1 to 4.5 | How long the last node waits if the leader and a standby vanish together |
| GET of the next slot | 12.5 | 4.7 | 13.1 to 4.9 | A local read needs a proof from the last 300 ms |
| GET of the floor | 3 | 0.41 | 3.2 to 0.4 | Nothing: every checkpoint follows a log entry, which the node sees first |
| All, with collection | | | 62.3 to 29.1 | |

The first write is still one PUT, because the latest listing is always younger than the second that a write to a direct table allows.
The lease carries its own interval, so a busy cluster's timeouts are unchanged. The price is that losing two of three idle nodes silently takes up to 2 s longer.

Considered and not built:

- **No listing while every follower is connected.** A node that the leader has never heard can still acknowledge a direct insert.
- **A marker object that such a node writes and the leader GETs,** at a twelfth of a LIST's price. It would save $17, but it changes the rule that decides which of two inserts wins.
- **No probes without readers.** It saves $5, and makes the first local read wait for a GET.
