# Slow GETs made every uncached read fail

Found by the `access_fixes` tester, a model. Script: `access_fixes/slow_gets_cancel_reads`.

**How it showed.** Every GET of a table took 4 s and succeeded. A read of an uncached row was refused at each attempt for 40 s. The release
answered it in 4.1 s; the node's checks of its own access had introduced this.

**Cause.** A check allowed 2 s, from a timeout that measures only PUTs. Each attempt made the node declare the store lost, which cancelled
the read and its GET.

**Fix.** Longer rounds alone changed nothing, because the probe had the log's request timeout of 3 s, and table reads have 30 s. The table probe now has
theirs, and only its failure refuses reads. The rounds of a check last twice as long as the latest answered probe of that kind took, up to the existing limit of 8 s. Each node
gives up once, and then waits. Letting a refused read finish into the cache was not chosen: it does not help a read that is larger than the
cache, or a client that is sent to another node. Without the limit, a node whose GETs alone take 20 s would keep its clients. So GETs of
over 8 s still count as a lost store.

**Test.** `one_node_reads_an_uncached_row_while_gets_take_4_s` and `three_nodes_read_an_uncached_row_while_gets_take_4_s`, which failed
before the fix.

**Cost.** After a slow probe, a real loss of the store is noticed after up to 8 s instead of 2 s. Not timed.
