# Reads fail at scale 1 on one machine

Found by the [alternated measurement](../figures-of-0.6.md) of `be2025d2`. It is a regression that no release had.

**How it showed.** In two of three runs at scale 1, about 360,000 reads failed, and seat maps had a p99 of 9.8 s. No write failed.
On 9 busy cores, `--preset national --scale 0.27 --connections 800 --read-rate 24000 --duration 15 -- --threads 1` failed 186,792.

**Cause.** A read that finds no time on its connection's thread counts as 9, so on a full machine buyers with 5 reads/s became frequent readers. Their reads then started only in
[turns](../read-turns.md) on that thread, one connection for each pass over its sockets, while the read threads had no work. The queue gave them a rate limit, which slowed the refill of their buckets, so they stayed frequent.
That is from reading the code and from the effect of the fix. The limited connections were not counted.

**Fix.** A node with over two cores more than client threads also gives turns on its read threads, at most one at a time for each client thread. A smaller node is unchanged.

**Test.** `spare_core_executes_waiting_reads_while_their_connection_thread_has_no_time` blocks the connection's thread, and times out without a spare core.
The small case fails no read, and neither did six runs at scale 1. [The journal](../read-turns.md#turns-on-spare-cores) has the runs and the options.
