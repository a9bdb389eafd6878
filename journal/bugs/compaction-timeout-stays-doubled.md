# Later successes do not reset the failure timeout of compactions

Open. Found by the `duties` tester, a model: `duties/compaction_timeout_never_resets`. It came with [the fix for failing compactions](failing-compaction-keeps-duty.md), before which the duty did not move at all.

**How it showed.** In three separate faults, one node gave up checkpoint duty after 21, 43 and 85 s, although it completed a purge between them. The promise is 20 s.

**Cause.** A `Checkpointer` reports a success only for work at which it has failed itself. A node creates a new one when the duty returns, so `decline_count` stays.

**Fix.** None was attempted. Not chosen: reporting any finished compaction or base. Small jobs succeed while large ones fail on every node, so the timeout would no longer double for a shared fault.
Left to try: keeping the failed runs and `has_failed_base` when the node replaces its checkpointer.

**Test.** `known_issue_purge_of_a_new_checkpointer_does_not_reset_the_timeout_of_compactions` shows the missing report.
An attempt in the simulation did not show the bug: five purges under alternating faults each took 57 to 62 s. A simulated node keeps one checkpointer.
