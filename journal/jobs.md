# Flush and merge jobs

## Problem

One node wrote every checkpoint and did every compaction. A checkpoint took at most 256 MiB of layers, and the floor moves once a second, so added nodes added no capacity.
With [segments](segments.md), a flush must also download each value. `docs/design/jobs.md` describes the result.

## Choices

These were compared by reasoning. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| When does a flush start? | Each checkpoint starts its jobs and waits for all. The slowest job then delays every range, and links idle between checkpoints | When its layers are sealed. It outlives checkpoints as a compaction does, and a checkpoint takes the finished prefix |
| Where does a worker get the batches? | From its own replica. A worker that lags or has skipped to a checkpoint lacks them, and its node's thread is involved | The request carries them. That pays only if most bytes are referenced, so other flushes stay on the checkpointer |
| How does a small load stay at one table a checkpoint? | A second flush path below a threshold | The range at the parent needs no job, and joins the checkpointer's own run |
| Where do the reserved keyspaces go? | A run of their own. Small runs between large ones halve the width of a merge | In front of the first job's run, since their keys are lower |
| What is a remote merge? | A whole compaction, of up to 8 GiB on one link | One of its key ranges, which were already independent tasks |
| When is a job overdue? | A fixed timeout: a flush took 1.7 s on a free link and 8.5 s on 200 Mbit/s | Three times the slowest recent job, or once the leader stops listing its node. The attempts race |

## The link

The first version let a flush make 128 GETs at once. A link is shared by connection, so the log's stream and each client got under 1% of it.

`bench onsale --storage-profile s3 --nodes 4 --link-mbit 200 --order-bytes 2400 --rate 10000 --workers 8 --request-timeout-ms 3000 --duration 30`, one run each, on 4 cores of a machine
at a load average near 55. The generator's own lag had a p99 of 73 and 96 ms.

| Background transfers | Hold p50 / p99, ms | Order p99 | Timeouts |
|---|---|---|---|
| Unbounded | 58 / 2,507 | 2,599 | 907 |
| **A window that follows the delay** | 57 / 509 | 585 | 0 |

So a job still delays holds on a link that it fills. Two more runs without the window had a hold p99 of 1,456 and 2,215, so the window's figure rests on one run:
both of its repeats exceeded their limit of 110 s and printed nothing. So did four other runs, two of them without the window and three on free links.
In the one that was traced, the nodes had stopped, and the benchmark's copy of the log spent 98% of its time in `LogTail::find_batch_after` and `is_epoch_proven`.

On free links at 20,000 writes/s of 4 kB, a checkpoint was published about every 2 s with and without the window. Neither that nor growth with the number of nodes has been measured on an idle machine.

A fixed window cannot serve both 25 MB/s and 3 GB/s. A fixed minimum rate would pin a slow store to the smallest window, so the smallest window measures the baselines again.
The first moving mean started at its first sample, and the window then failed its unit test with 20 kB reads on a fast link. It now starts as a plain mean.

## CPU

`perf` on `--preset national --scale 0.3` without reads or watches, on 4 saturated cores. About 0.9 GB of orders were flushed, and merges wrote 0.47 GB.

| Threads | CPU, s | Largest parts |
|---|---|---|
| `flush` and `checkpoint` | 11.6 | LZ4 20%, the cache misses of gathering rows 14%, copies 8% |
| `compaction` | 3.1 | LZ4 26%, copies 17% |
| `storage`, which also stores segments and warms caches | 21.3 | SHA-256 8%, and many small requests |

Flushing and merging were 8% of all samples. Nothing of this was cut. The largest single saving would be to compress a value once for both the table and the archive, which needs a new format.

## Failures

- The simulation first drew flushes of 3 to 6 kB, and 5 seeds in two runs failed `Progress`. Their backlog was up to 150 jobs for a tree of 8 or 64 runs, which is 38 GB at the real size and far past a node's memory limit.
  The drawn size now keeps that ratio real. The finding stands: at the limit of runs a checkpoint takes one job, so the rate is that of compaction.
- Healthy workers rarely finish out of order, so the test of `PublishAfterFlushGap` passed by one lucky seed and later searched for minutes. With a third of the archive's PUTs delayed, 5 of 6 seeds show it.
- No seed showed `FlushJobUsesLaterTombstones` in 6 minutes. It needs a backlog, a drop, and a read between them, so a test of `slotdb-store` builds that case.

## Not done

A purge's base replays the archive on the checkpointer, and only its merges are jobs. Filters and indexes are still held whole on every node.
