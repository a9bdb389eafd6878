# `purge` never ended beside a stalled cache disk

Found by a tester, a model.

**How it showed.** With a follower's cache disk stalled, the command ran for over 150 s and named no node.

**Cause.** The node reported only that its erased position was behind, as it does during any purge. Opening the cache, recording the database's URL and discarding a damaged page waited for the disk without a timeout too.

**Fix.** Once the bucket's purge has finished, a node whose erasure has failed or taken 5 s refuses `KeyErasure`, which the command now asks while it waits. The command names the node and exits with 4.
A starting node gives each access 5 s, and then runs without the cache. A damaged page is discarded on the threads for writes, and reads miss until then.

**What failed.** Asking `KeyErasure` on the command's own client: the refusal moved it to a healthy node, whose advice moved it back before the next poll, for ever. Asking for the retention again at once
still hung if that node was cut off. The command now also polls each given node through a client of its own.
Refusing the retention itself was rejected, since subscriptions, `import` and `status` need it.

**Test.** `a_node_with_a_stalled_cache_disk_starts_and_a_purge_names_it`, in which FIFOs block the node's accesses. No test stalls the discarding of a page.

**Cost.** A few GETs for each node and second of a `purge`.
