# An abandoned replay blocked other large reads for as long as it was read

Found by the `cursors` tester, a model: `cursors/abandoned_replay_keeps_permit`. [An earlier fix](small-past-reads-starve-large-one.md) had introduced it.

**How it showed.** An as-of scan timed out and was not repeated. While another client got one row of that table at an earlier position every 5 s, a scan of another table always timed out.

**Cause.** The replay kept the permit until its eviction, and each get counted as a use.

**Fix.** It gives the permit up 20 s after its last extension.

**Test.** `an_abandoned_replay_blocks_no_other_while_its_start_is_read`, which failed without the fix.

**Cost.** None.
