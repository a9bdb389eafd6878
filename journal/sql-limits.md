# How a SQL statement is stopped, isolated and counted

**Problem.** DataFusion's joins and planner, and the parser, compute without yielding, and much of their memory has no reservation ([the bug](bugs/sql-unbounded-statements.md)).

## Threads

Only the last option was built; the others were rejected from their source.

| Option | Why not |
|---|---|
| Make operators yield | A hash join's loop has no point at which an expression could return `Pending`. Neither has the planner |
| `block_in_place` around each poll | It turns off Tokio's cooperative budget, and hands a worker over for every batch |
| A runtime for each connection | 100 idle connections on 32 cores would keep 3,200 threads and their allocator pages |
| **A thread for each connection, and a runtime for each running query** | The kernel schedules them, and a thread-local flag reaches every library callback without a parameter |

The client's sockets and tasks stay on the main runtime, so a scan enters it while it reads a page.

## Memory

Adding reservations operator by operator had already missed the filter, the planner and the accumulators. The resident size includes what the allocator has freed but not returned, so it would fail the next, innocent statement. So the allocator counts, in 64 shards; a thread-local balance would be lost with each query's threads.
A statement looks at the total after each 4 MiB that it allocates, so a small one does not fail for a large one.

## Numbers

Debug builds, since no release build was timed; a busy machine, two cores, 100,000 rows, three alternating runs, in ms. The old binary has the new binder and none of this.

| Statement | Old | New |
|---|---|---|
| `SELECT 1` (median of 100) | 6.3-7.9 | 7.6-8.7 |
| Filter and group | 256-322 | 188-205 |
| Join with a condition | 332-372 | 335-430 |
| `count(DISTINCT text)` in 40 groups | 331-427 | 254-499 |
| `LIKE` | 358-451 | 318-423 |

Beside eight endless joins on those two cores, `SELECT 1` took 46 ms, and at most 61. Each of the joins answered its cancel request within 20 ms.
At a limit of 512 MiB, `count(DISTINCT ...)` failed at resident sizes of 470 and 596 MiB.

## What is left

- A step between two checks is not interrupted: the growth of one hash table, or one linear function of a 16 MiB value. A table is also counted only after it has doubled.
- A suspended portal keeps its threads until its transaction ends, and only the memory limit bounds their count.
