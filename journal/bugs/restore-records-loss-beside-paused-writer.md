# A restore gave up values that a paused node had

Found by a tester of the fixes, a model. A regression of [the fix for lost segments](../lost-values.md). Fixed.

**How it showed.** The store lost a segment, and its writer was paused. `restore --seal-source` sealed the source after 135 s and exited with 0, and the successor's rows were lost. 0.5.0 exited with 1, and the resumed writer served them.

**Cause.** The checkpointer had been changed to wait for a paused writer without a limit, and a scan still assumed that running nodes decide within 135 s.

**Fix.** Beside running nodes a scan never records a loss. It fails, which a cut-over does before its seal.

**Cost.** At cluster version 5, whose nodes record no loss, such a restore needs the nodes stopped or upgraded.

**Test.** `scan_records_no_loss_beside_running_nodes` covers the decision; the tester's script, which failed before, passes on real processes.
