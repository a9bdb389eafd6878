# Reads of history timed out beside a node that could read the archive

Found by a tester, a model, as a lead.

**How it showed.** If a node and all its peers could not GET `archive/`, a lookup waited there until its timeout, although the client knew a cut-off node that could.

**Cause.** A node refused slow reads only if it had lost the tables. And a refused read that reached the cut-off node was taken away at once, since that node advises its clients to leave.

**Fix.** A node also refuses slow reads of history while no route answers GETs of the archive or the checkpoints. A client that leaves a node keeps there the reads that another has refused.
Once every node had refused a request, the client moved on one refusal in twenty, which took 11 s at half a second each. Such a read now moves on each.

**Test.** `lookups_move_to_the_only_node_that_can_read_the_archive_although_it_is_cut_off`.

**Cost.** Such a read spends half a second on each node that refuses it. One that stays on a node without the store waits for that node's refusal.
