# A named token was refused its own key's results after an index and another table were dropped

Found by the `erasure_fixes` tester, a model. Script: `erasure_fixes/dropped_index_hides_own_verdict`.

**How it showed.** A keyed increment changed an index. After `drop-index` and the `drop-table` of an unrelated table, `lookup-key` and `resolve` gave `permission_denied` for the committed key.

**Cause.** A regression of 78ccecd. The current catalog cannot tell the keyspace of a dropped index from that of a dropped table, so any drop of a table since the entry made it count as a table.

**Fix.** When the current catalog cannot name the entry's keyspaces, the node names them with the catalog at the entry's position. Each of those tables must be readable, and must not have been dropped since.

**Test.** `token_rights::named_token_reads_its_results_after_an_index_and_another_table_are_dropped` in `slotdb-cli`.

**Cost.** Only in that case, the node reads one checkpoint record and the later log blocks that change the catalog. Not timed.
