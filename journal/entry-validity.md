# Why the sequencer evaluated orders with an idempotency key itself

With an idempotency key and two indexes, the sequencer's thread took 6 µs a write instead of 0.6, and its profile showed row lookups.
[Workers](worker-evaluation.md) evaluate such transactions, so the question was why their entries were not used.

## Cause

Counters on one overloaded node, on four shared cores, for seven runs of 100,000 consecutive submissions:

| What happened to the submission | Share |
|---|---|
| The worker's entry was appended | 73% at first, 35% at last |
| It was evaluated again, because its batch had another log time than the worker had assumed | 14% at first, 49% at last |
| The worker skipped it, because one earlier evaluation of its shape had taken over 65 µs | 6-15% |
| It conflicted with an uncommitted write | At most 2% |

The guess had been conflicts on the unique index. An insert without an index fits any time, but every evaluated entry fitted only one. The effect feeds itself: evaluating again delays the queued groups,
whose assumed times then pass too. The shared cores overstate the skipped share, since a preemption looks like a slow evaluation.

## Changes

| Change | Reason |
|---|---|
| An entry is valid for a range of log times | It ends when a row that the entry read expires, or its segment does. Only a commit that logs a TTL fits one time, so a rejected hold now fits any |
| The time of an idempotency key is rounded up, to 1/64 of the retention and at most 1 s | That time was the only use of log time in a keyed order. The retention is a minimum, so no promise changes |
| A worker gives up a shape after two slow evaluations, and keeps their entries | One is usually a preemption or a page fault |
| The probe of a group covers idempotency keys and forwarded unique keys | Their cache misses overlap, and a second evaluation does not search the layers and filters for them |

Patching the time into an encoded entry was not built, for the reason in the earlier entry.

## Result

One run before and one after, of `bench onsale --nodes 1 --rate 60000 --duration 10 --order-indexes 2 --order-idempotency-keys --idempotency-keys --workers 4`, on four cores of a busy machine.
The later build also has segments and other changes, so only the shares belong to this entry. The changes were not timed one by one, and the probe's gain is not measured.

| | Before | After |
|---|---|---|
| Workers' entries that were appended, by 100,000 submissions | 35-73% | 87-93% |
| Evaluated again for the log time | 14-49% | Under 2% |
| Skipped after a slow evaluation | 6-15% | 0-8% |
| Answered a second; cores of the sequencer's thread | 48,240; 0.24 | 61,012; 0.13 |

The capacity on an idle machine, the case `small-indexed-400000`, was not run. Profiles of the national preset are flat on the sequencer, its workers and the applying thread. Allocation is their largest item,
at 10-15%, and was not reduced. `scheduler_benchmark 30 national` runs that mix without a cluster.
