# A signal made a Python watch skip a transaction, and a scan omit a page

- **Found by** the `client_fixes` tester, a model: `client_fixes/signal_skips_page`.
- **Symptom.** With a `SIGALRM` handler that raises, 19 of 698 signals lost a change set, which `resume_position` passed. 15 of 767 lost a page, and the scan ended normally.
- **Cause.** The native read checked for signals, then dropped the Rust page or change set, which takes time in proportion to its size. The handler of a signal from that interval raised in the client's own Python frame, which discarded the result.
- **Fix.** The blocking iterators have a native `__next__`, and `read_change_set` takes its result with a `for` statement, so the interpreter has no signal check between the native one and the caller's assignment. The converted object replaces the Rust value before the native check. From the code, the asyncio client had no such check after its `await`. `for` went from 23 lost items for 804 signals to 0 for 685, and `read_change_set` from 28 for 856 to 0 for 676.
- **Second cause.** The interpreter also checks for signals after the caller's own call of the built-in `next()`. With change sets of 1,000 rows, a debug build and a busy machine, that still lost 32 for 5,365 signals.
- **Second fix.** Each item has a hidden guard, which is dropped with it. If the pending exception's newest traceback entry is then the call instruction that read the item, the item was on the operand stack and never delivered. The guard queues a copy for the next read, and `resume_position` goes back. This depends on CPython's order of unwinding; in another order the item would be lost as before.
- **Options for `next()`.** Only the first and the last were built.

  | Option | Result |
  |---|---|
  | Drop the finished future before the conversion | Did not clearly narrow the interval: 26 for 5,499 signals |
  | Repeat an item that was freed without an access to its fields | Would break `next(pages)` as a way to skip a page |
  | Hold signals until after the assignment | A signal mask covers one thread, so the client would have to replace the program's handlers |
  | Repeat an item that is freed during any exception | Would repeat one that the caller's own code failed on |
  | Compare the traceback with the reading call | Chosen |

- **Test.** In `bindings/python/tests/test_interruptions.py`: `test_a_signal_in_any_client_frame_skips_no_item`, and `test_a_signal_during_the_builtin_next_skips_no_change_set` and `test_an_item_that_a_signal_discards_is_returned_again`, which failed before the second fix. `test_an_exception_repeats_no_delivered_item` checks the opposite error. They pass on Python 3.11 to 3.14. The order of the drop and the check has no deterministic test.
- **Still open.** The `links` tester, a model, lost items through `enumerate`, `zip` and a generator expression. Such a wrapper keeps its last item, so the guard is not dropped with the exception, and only the options above remain. `python-signal-after-forwarding-frame.md` fixes the wrappers that keep nothing, and says why a repeat would be wrong for these.
- **Cost.** Two small objects for each page or change set of a blocking iterator, and one allocation for each `read_change_set`. Not timed.
