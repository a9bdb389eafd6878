# A statement ignored its timeout, blocked other clients, and passed the memory limit

Found by testers, models (3.8, and the leads on `count(DISTINCT)` and the table format).

**How it showed.** A join whose condition few pairs pass outlived its timeout, a cancel request and its connection, while `SELECT 1` had no answer. A filter over wide rows, and a chain of `WITH` queries, used many times `--memory-limit-mib`.

**Cause.** A statement was stopped by dropping its future, which needs it to yield, on threads that all connections shared. Only DataFusion's reservations were counted.

**Fix.** Each statement has its own threads, checks a flag in its loops, and fails if it grows while the heap is above the limit; see [the design](../sql-limits.md). A search with 55 other statements found more of the kind:

| Statement | Before | Fix |
|---|---|---|
| 40 unclosed `CAST(` | The parser backtracks exponentially | A dialect that checks the flag |
| `count(DISTINCT text)` in many groups | Over 1.5 GB at a limit of 64 MiB: an uncounted table for 512 values in each group | Our own accumulator |
| 1,600 aggregates or constants | 0.8 to 1.5 GB for one batch | Fewer rows for operators of more than 64 columns |
| A constant of 200 kB in 1,600 columns | The planner copies it for each | An identity function hides it |
| A pattern or a trim set on a long text | One call takes the product of both lengths | Stepping the lazy DFA; a hash set |
| The table format | Every row is padded to the widest | Several tables, bounded by their padded size |

**Test.** `test_limits.py`. It bounds processor time instead of wall time, and kills a server whose anonymous memory passes the limit by 256 MiB.

**Cost.** See the design. A query whose uncounted memory passed the limit now fails.
