# One old node without the store kept a successor from serving

Found by the `operator` tester, a model: `operator/old_node_without_store_blocks_successor`.

**How it showed.** After a cut-over, the successor's nodes refused every client for as long as one old node without the store ran.

**Cause.** A node learns of the seal only from the bucket, so this one kept telling its former peers' addresses that its cluster was running.

**Fix.** A node that has neither the store nor a leader or follower sends no such notice. Stopping at the loss of the store alone was not chosen:
during an outage of a whole cluster, a node with a mistyped bucket would start to serve. Recording the source's id in the copy would not cover a separate `seal`.
Two old nodes that both lack the store, and of which one follows the other, still count as a running cluster. Neither side can do better: to those nodes and to
the new one, this looks exactly like an outage of the store during which a node starts with the bucket of a test restore, and serving would then lose writes. Only the
old bucket tells the two apart, and the new node may have no access to it. The refusal names both remedies.

**Test.** `a_node_without_the_store_is_not_ready_and_does_not_hold_back_the_successor`.

**After 0.4.0.** The argument holds only for a separate `seal`. `restore --seal-source` knows that its source is sealed, and now writes that id to the copy's object `predecessor`, whose nodes ignore its notices.
The two tests `linked_nodes_without_the_store_...` cover that case and the refusal in the other.

**Cost.** The last node of a cluster does not guard its former peers' addresses while it lacks the store.
