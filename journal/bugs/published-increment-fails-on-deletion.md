# A complete incremental backup exited with 1

A lead of the `replicas` tester, a model: `replicas/run_copies`, with throttled DELETEs. 0.3.0 does the same.

**Cause.** The last step of a run deletes the replaced checkpoint, merged archive objects and folded inbox objects, and its error became the result.

**Fix.** That error is a warning. The next run deletes the inbox objects. The others stay, as after an interruption.
A failed write of an inbox object or of the lease still fails the run, since the backup then lacks something.

**Test.** `a_published_increment_succeeds_if_its_deletions_fail`, which failed without the fix.

**Cost.** The exit status does not show a missing permission to delete.
