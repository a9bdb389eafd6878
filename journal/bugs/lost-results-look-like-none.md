# A verdict that had lost its results did not say so

- **Found by** the `user` tester, a model: `user/example_retry_loses_seats`.
- **Symptom.** After a cut-over, a repeated allocation was "committed" without keys, and the box office answered 200 with no seats.
- **Cause.** Only the log entry stores results, and a node answered as for a commit that never had any.
- **Fix.** The node sends `DecidedWithResults` with an empty list, which earlier clients read as before, so no encoding changes. Every interface shows it as `results_lost`. The box office then finds the seats by the hold's digest. Nodes of the earlier release do not report the loss, except to `lookup_key`.
- **Test.** `crates/slotdb/tests/api/lost_results.rs` and `examples/ticketing/tests/test_lost_results.py`.
- **Cost.** None.
