# Thousands of resumed watches never caught up

Found by the `overload` tester, a model: `overload/resumed_watches_never_catch_up`.

**How it showed.** At 15,000 writes/s, 8,000 watches that resumed from 30 s ago were 42 s behind 15 s later. The node grew by 1.7 GiB, and a write took 1 s.
With 20,000 watches it reached 5.4 GiB.

**Cause.** Each watch examined every entry after its position by itself, 16 at a time. Each waiting read of history also held a task of about 200 kB, which the node's thread copied.

**Fix.** One read indexes a part of the archive for all watches that wait for it; see [late watches](../late-watches.md). A read's large future is allocated once it has its permits.

**Test.** `crates/slotdb-store/tests/store/late_watches.rs` counts the scanned entries for 1 to 500 watches, and compares their pages with those from memory.
A debug assertion bounds the size of the task.

**Cost.** The first page of a watch reads up to 32 MiB of the log, not 4 MiB. The cache of the archive has 128 MiB instead of 256; the indexes have the rest.
