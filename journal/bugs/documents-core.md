# The documents of the core contradicted each other in 13 places

Found by the model that listed the promises of `c140838`. There is no script. Each was checked against the present documents; only the third and parts of
the second and ninth needed a change of the product.

| Stronger statement | Result |
|---|---|
| A stall or burst refuses no write | Cannot hold: every call must end within its timeout, and memory is finite. The introduction names both |
| Service resumes while one node reaches the bucket | The hung candidate is fixed. After the loss of two zones with the leader it cannot hold: one bucket does not show whether a slot of an earlier release's quorum of two was acknowledged |
| A stored insert loses only in a race | It now never loses, and precedes any later index build |
| A key is kept "at least" for its retention, or counts as new after it | The first is the one that prevents a second payment, and both pages say it. Removal is a log entry, so it can only follow the time |
| A key keeps a rejection, and another payload is invalid | Cannot hold for a closure, whose retry after a conflict is another payload by design |
| A duplicate gets the first verdict until retirement | Cannot hold in bounded memory. It is never applied twice, and the error says that the verdict is gone |
| A TTL starts at most 42 ms early | Holds by default. A batch has one log time, so a batch that an operator keeps open for longer cannot meet it |
| Each expiry is reported once | Holds for every watch that has an expiry event. Adding one to Rust's single-table `watch` would break released programs that match on its changes |
| A suspended clock breaks only the 300 ms | The race window is gone. Log time lags until another clock is read, which no process can do while it is suspended |
| Past a limit is an invalid verdict | Both cases apply nothing and name the limit. A request over the size limit cannot be logged |
| Deleted rows stay seven days | Seven days is what must stay readable, so deletion can only follow it. The README links to the bound |
| The slot interval bounds the rate of PUTs | It bounds their cost, which is its purpose. Both pages give the factor |
| With zonal buckets, clients notice only the speed | A node that reaches neither the leader nor a current log must refuse a `local` read, or break its bound |

**Cost.** None.
