# Allocations past many held keys never got a verdict

Found by the `transactions` tester, a model. Script: `transactions/allocations_exceed_index_memory`.

**How it showed.** One transaction had three allocations that each passed 96 MB of held keys. It timed out on an idle database.

**Cause.** The leader dropped a pool's index at 256 MiB, also while a transaction waited for its scans, which then started again. Concurrent transactions
with one allocation each did the same to each other, so a limit for one transaction alone would not have been enough.

**Fix.** One waiting transaction has the priority, and the indexes that it uses are not dropped. While the indexes are full, the others wait for its end instead of scanning.
It is invalid once its own scans have added 256 MiB, which no transaction that committed before could do. The priority is kept with the transaction's loaded
records, so it also ends when the transaction expires.

**Tests.** `allocation::transactions_that_together_need_more_than_the_indexes_hold_all_commit` and
`one_transaction_whose_allocations_need_more_than_the_indexes_hold_is_invalid` in `slotdb-txn`.

**Cost.** The indexes can take 512 MiB while that transaction waits, and allocations that need a scan then wait for it. Not timed.
