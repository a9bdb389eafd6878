# A leader whose GETs of tables were slow was never replaced

Found by the `records` tester, a model. Script: `records/slow_table_reads_keep_leader`.

**How it showed.** With those GETs delayed by 12 s for the leader alone, 100 of 100 writes of stored rows timed out. When they hung, the takeover came after 62 s.

**Cause.** Only a failed load counted as a fault of the leader. Only a client's read started the check of the node's own access, whose result no heartbeat carried.

**Fix.** A slow load starts that check too, and a leader whose check finds the tables lost counts that as a failed GET. The load is not cancelled: if the store is slow
for every node, nobody takes over, and the load must still end.

**What failed.** Reporting the leader as blocked for as long as the check said so. That check probes once a second, and the followers assume faster retries, so errors that all
nodes shared deposed leaders (`timers/shared_throttling_deposes_leader`, by the `timers` tester, a model). Waiting another failure timeout after the loss then kept a leader
whose GETs took 3 s (`retention/moderately_slow_tables_keep_leader`, by the `retention` tester, a model).

**Test.** `slow_store::leader_whose_gets_of_tables_are_slow_is_replaced_for_a_write` in `slotdb-cli`.

**Cost.** One timer for each load that has to wait. Not timed.
