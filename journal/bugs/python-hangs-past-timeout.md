# Python hung past its timeout in an exit handler, and on a shared watch

- **Found by** the `clients` and `user` testers, both models: `clients/asyncio_run_at_exit_hangs`, `user/watch_timeout_ignored`.
- **Symptom.** Repeated `asyncio.run` in an `atexit` handler hung. So did `read_change_set(0.5)` while another thread read the watch.
- **Cause.** `weakref.finalize` does nothing after its own exit handler, so a new loop at the same address got a dispatcher that it did not watch. The watch's lock was taken outside the timeout.
- **Fix.** The callback of a plain weak reference removes the dispatcher, and the timeout covers the lock.
- **Test.** `test_event_loops_of_an_exit_handler_get_their_responses` and `test_the_timeout_of_a_watch_covers_the_wait_for_another_reader` in `bindings/python/tests/test_interruptions.py`.
- **Cost.** None.
