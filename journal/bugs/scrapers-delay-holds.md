# Scrapers delayed holds by seconds, and reads failed after a restart

The read half of known bug 4.5, and part of 4.2. Found by the benchmark.

**How it showed.** With default settings, holds beside thousands of scrapers had a p99 of 3.9 s. After all nodes restarted, 55,000 reads were refused as `overloaded` although their callers could have waited.

**Causes.**

- A node did not read the socket of a frequent reader until its turn, so its pings and holds waited. [It then reconnected](late-pong-causes-reconnects.md).
- The control that prevented this was off, because it failed reads on a host that withholds CPU time.
- A node refused reads once 4,096 waited for its permits, which a cold cache reaches at once.
- Each retry inside a node gave a read its whole timeout again, and a read was started after its caller had gone.

**Fix.** [Read turns](../read-turns.md). A read gets its deadline when its frame is decoded, and keeps it.

**Tests.** `waiting_reads_are_limited_let_a_write_pass_and_do_not_start_after_their_timeout`, `reads_beyond_the_capacity_of_the_node_wait_while_writes_commit` and `reads_below_the_rate_form_groups_too`.
The second replaces a test that expected the refusals. `reads_stop_when_their_caller_has_gone` now waits for 1,536 started reads and not 2,048, since the others wait unstarted.
