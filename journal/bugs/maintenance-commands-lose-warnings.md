# The bucket commands printed no warning

Found by the `sources` tester, a model: `sources/failed_deletion_is_silent`. An increment whose deletions failed exited with 0 and an empty standard error.
A restore did not name a damaged floor or checkpoint that it had replaced.

**Cause.** Only nodes installed a `tracing` subscriber.

**Fix.** These commands print the warnings of `slotdb_store::maintenance` and `slotdb_history`. Those of store requests stay hidden, since a healthy command retries requests.

**Test.** `a_command_warns_of_damage_but_not_of_retries`, which failed without the fix.

**Cost.** A command with several passes over a damaged source repeats the warning.
