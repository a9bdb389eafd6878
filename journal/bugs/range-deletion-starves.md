# A range deletion never got a verdict beside heavy writes

Found by the `transactions` tester, a model. Script: `transactions/range_deletion_starves`.

**How it showed.** A deletion that passed a million tombstones timed out while another client wrote 50 MB/s to another table.

**Cause.** A listing was discarded once its snapshot had left the leader's memory, whatever had been written, and the next one took as long.

**Fix.** Before the state releases a layer, it copies that layer's keys in the range into the listing's watch, as it already did for loaded rows. The deletion reads those
keys again. Discarding the listing whenever a released layer wrote its range would still starve a queue with a steady producer. A watch keeps the lowest 10,000 keys.
More than that within the listed part needs a new listing, and the transaction is invalid after 16.

**The same rule elsewhere.** The first step of an index build discards a page in the same way. That load is one read of the store, and two checkpoints must
finish during each one to starve it, so it was left alone.

**Tests.** `range_deletion::a_listing_outlasts_the_layers_in_memory` and `a_range_that_is_rewritten_during_every_listing_gets_a_verdict` in `slotdb-txn`.

**Cost.** While a listing is older than a released layer, the node's thread passes over that layer's rows once for it. Not timed.
