# A node without a checkpoint or a lease trusted the store's clock alone

Found by the `history` tester, a model. Script: `history/store_clock_alone_expires_rows`.

**How it showed.** The only node died before its first checkpoint, the lease was deleted, and the store's clock was a day ahead at the
restart. A hold of 600 s was absent at once. The `upgrade` tester had noted the lead.

**Cause.** Such a node treated the database as new.

**Fix.** The time of the first batch that it reads takes the place of the lease's reading, as a checkpoint's time does.

**Test.** `first_batch_corrects_a_node_without_a_checkpoint_or_a_lease`.

**Cost.** None.
