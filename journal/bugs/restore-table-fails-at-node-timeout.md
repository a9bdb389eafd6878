# `restore-table` failed during a long replay with "the node's request queue is full"

Found by the `commands` tester, a model: `commands/restore_table_fails_at_node_timeout`.

**How it showed.** 18 of 24 commands failed with a timeout of 300 ms, while GETs of the archive took 6 s.

**Cause.** A node answers the expiry of a read's timer as an overload. That answer can precede the client's own timeout, and the command repeated only the latter.

**Fix.** It also repeats a read that is refused as an overload, for as long as the nodes answer other reads.

**Test.** `read_is_repeated_after_the_timeout_of_its_node`.

**Cost.** None.
