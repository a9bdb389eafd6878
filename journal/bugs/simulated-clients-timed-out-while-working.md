# The simulation failed clients that were making progress

Found by the simulation, with seeds 15612 and 2086126.

**How it showed.** `Progress` failed 15 s after the last fault. One client was resolving over 170 ids, four at a time. Another was at the last of its scans, on a node without a cache.

**Cause.** The check gave all of a client's requests 15 s together, however many they were.

**Fix.** Each client must have a success every 15 s, and finish within 30 s. An error or a timeout restarts nothing.

**Test.** Both seeds failed before the change, and pass with it.
