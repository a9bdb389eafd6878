# A purge was invalid on a node that had just started

Found by a test of the mirror on a busy machine.

**How it showed.** `start_purge` failed with "cannot purge before cluster version 5" on a cluster of version 6.

**Cause.** The client took the version from the node's status, which shows version 4 until the node has replayed the raise. Schemas and included fields used the same check.

**Fix.** Before it refuses, the client makes a strong read and asks again. `drain` and `transfer-leader` had their own copy of the check, and now use this one.

**Tests.** `node_that_is_still_replaying_reports_no_old_cluster_version_to_a_purge` and `transfer_to_a_node_that_is_still_replaying_waits_for_its_cluster_version`.
