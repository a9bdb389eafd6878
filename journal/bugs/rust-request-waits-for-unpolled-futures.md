# The Rust client deadlocked past its timeout

- **Found by** the `clients` tester, a model: `clients/rust_request_in_stream_loop_hangs`.
- **Symptom.** With 5,000 reads in a `FuturesUnordered`, a request in the loop's body never ended, nor did one of any other task.
- **Cause.** The command channel gave its permits to futures that were not being polled. The lock on an attempt's snapshot did the same with three reads.
- **Fix.** The channel has no bound; the state machine has the limits. The first read of an attempt that completes chooses the snapshot, and a concurrent read at another position is repeated.
- **Test.** `a_request_ends_while_thousands_of_others_are_not_polled`, `a_read_of_an_attempt_ends_while_its_other_reads_are_not_polled` and `concurrent_first_reads_of_an_attempt_use_one_snapshot` in `crates/slotdb/tests/api/operations.rs`.
- **Cost.** Concurrent first reads of an attempt may be sent twice; not timed.
