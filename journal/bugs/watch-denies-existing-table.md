# A watch denied a table whose creation was acknowledged

Found by the `connectors` tester, a model. Script: `connectors/watch_denies_existing_table`.

**How it showed.** A watch from an earlier position ended with "table does not exist" on a follower that had not applied the creation, in 2
of 150 attempts without a fault.

**Cause.** A watch took a barrier only if its position was ahead of the node.

**Fix.** It also takes one if the node lacks one of its tables.

**Test.** `history::a_lagging_node_does_not_deny_the_table_of_a_watch` in `slotdb-cli`.

**Cost.** One barrier before that error.
