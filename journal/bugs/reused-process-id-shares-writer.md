# A forked worker with a reused process id lost a committed write

- **Found by** the `clients` tester, a model: `clients/reused_process_id_loses_write`.
- **Symptom.** A launcher used the client and daemonized. Two later workers got its process id, and the second was told "committed" for a row that never existed.
- **Cause.** A fork was detected by `getpid()` alone. Such a worker took over the launcher's session with its writer id and next sequence number, so its write was a duplicate of another.
- **Fix.** `ProcessIdentity` adds a generation that a `pthread_atfork` handler increments in each child. Memory comes only from ancestors, whose generations are all lower. Sessions, reads ahead, watches, embedded nodes and Python's runtime compare it.
- **Test.** `a_descendant_with_the_process_id_of_its_ancestor_has_another_identity` in `crates/slotdb/src/runtime/process.rs`. A test cannot choose a process id without privileges, so it substitutes the id.
- **Cost.** Two atomic loads beside each `getpid()`; not timed.
