# Resolves timed out on a node that could not write the abort list

Found by the `records` tester, a model. Script: `records/resolve_without_abort_list`.

**How it showed.** With only one node's PUTs under `aborts/` failing, its clients stayed, and each of their resolves timed out.

**Cause.** The node checked its access with a PUT under `log/`, which succeeded.

**Fix.** While a resolve or a retirement has had no answer to such a PUT for 2 to 8 s, the node gives up its clients, as for other requests of a resolve.
A probe under `aborts/` was not chosen: a store that ignores its condition would keep an object there that stops the commands of 0.3.0.

**Test.** `slow_store::resolves_leave_a_node_that_cannot_write_the_abort_list` in `slotdb-cli`.

**Cost.** No request. The node takes clients again once none waits, so a later resolve can wait that long again.
