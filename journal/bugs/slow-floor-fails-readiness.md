# Slow GETs of the floor made every node fail `/readyz`

Found by the `ledger` tester, a model. Script: `ledger/slow_floor_fails_readiness`.

**How it showed.** While GETs of the floor took 4 s, all three nodes failed `/readyz` until the fault ended, although every read and write succeeded. The release stayed ready.

**Cause.** The fix in `slow-gets-count-as-a-lost-store.md` gave the longer timeout to only one of the two probes that decide readiness.

**Fix.** Every GET of the floor has that timeout. Giving it to the probe alone was not chosen: the probe would pass while a takeover's own GET timed out.

**Test.** `a_node_is_ready_once_it_has_measured_slow_gets_of_the_floor`.

**Cost.** A hanging GET of the floor keeps its connection for 30 s instead of 3 s. Not timed.
