# Probe objects were never collected

A lead of a tester, a model; no script.

**How it showed.** On MinIO, which ignores `If-Match` for an absent object, `log/probe-*` objects accumulated.

**Cause.** The collector deleted only names that start with a number.

**Fix.** A process's first collection, and then one in each hour, also lists and deletes them.

Reading the collector showed a second fault. A failed collection was repeated for ever, even after another node had published a later checkpoint and deleted what this one reads. It is now left to that node.

**Test.** `probes_that_the_store_has_kept_are_collected` and `a_failed_collection_is_repeated_until_another_node_has_published`. Not run on MinIO.

**Cost.** One LIST an hour.
