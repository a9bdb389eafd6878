# A signal made a Python watch skip a transaction, and a scan omit a page

- **Found by** the `client_fixes` tester, a model: `client_fixes/signal_skips_page`.
- **Symptom.** With a `SIGALRM` handler that raises, 19 of 698 signals lost a change set, which `resume_position` passed. 15 of 767 lost a page, and the scan ended normally.
- **Cause.** The native read checked for signals, then dropped the Rust page or change set, which takes time in proportion to its size. The handler of a signal from that interval raised in the client's own Python frame, which discarded the result.
- **Fix.** The blocking iterators have a native `__next__`, and `read_change_set` takes its result with a `for` statement, so the interpreter has no signal check between the native one and the caller's assignment. The converted object replaces the Rust value before the native check. From the code, the asyncio client had no such check after its `await`.
- **What remains.** The interpreter checks for signals after the caller's own call of the built-in `next()`. The iterator cannot tell that its result was discarded there. With change sets of 1,000 rows, a debug build and a busy machine, `next()` lost 30 for 815 signals before, and 32 for 5,365 after. `for` went from 23 for 804 to 0 for 685, and `read_change_set` from 28 for 856 to 0 for 676.
- **Failed attempt.** Dropping the finished future before the conversion did not clearly narrow that interval: 26 for 5,499 signals.
- **Test.** `test_a_signal_in_any_client_frame_skips_no_item` in `bindings/python/tests/test_interruptions.py`. `test_a_signal_during_the_builtin_next_skips_no_change_set` is a non-strict expected failure for what remains. The order of the drop and the check has no deterministic test.
- **Cost.** One more allocation for each blocking `read_change_set`, and one Python frame less for each item of an iterator. Not timed.
