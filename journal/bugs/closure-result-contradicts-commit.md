# A closure was applied but reported invalid, or committed without having run

- **Found by** the `clients` tester, a model: `clients/rust_commit_in_closure_reports_invalid`, `clients/blocking_closure_accepts_coroutine`.
- **Symptom.** A Rust closure that called `commit` was applied, and `run_transaction` returned `InvalidInput`. An `async def` closure of the blocking Python client was "committed" and used up its key.
- **Cause.** A second `commit` only saw that the attempt was finished. Python took any result of a closure as its end.
- **Fix.** The handle that a closure gets refuses `commit`. Returning the recorded verdict there was rejected, because the closure could still fail after it. Any other repeated `commit` awaits the first one's shared future. Python refuses an awaitable or a generator as a result, in both APIs, and Node.js a generator.
- **Test.** `a_closure_cannot_commit_its_attempt` and `a_repeated_commit_gives_the_result_of_the_first` in `crates/slotdb/tests/api/operations.rs`. `test_a_closure_that_has_not_run_commits_nothing` in `bindings/python/tests/test_interruptions.py`. "a surplus argument and a closure that has not run" in `bindings/node/test/options.test.js`.
- **Cost.** One allocation for each attempt; not timed. A closure that returned a generator expression must return a list.
