# A closure's `increment` conflicted if a scan followed it

- **Found by** the `clients` tester, a model: `clients/closure_increment_conflicts`.
- **Symptom.** `contention` after 32 attempts, on a counter that the index scan did not return.
- **Cause.** A scan read, and so checked, every row of the table that the attempt had written.
- **Fix.** The stored page is read first. An own write is then read only if the page has its row, or it can change the row's index entry, or its key is in the part of the table that the page covers.
- **Test.** `a_scan_reads_only_the_incremented_rows_that_it_can_return` in `crates/slotdb/tests/api/operations.rs`.
- **Cost.** None.
