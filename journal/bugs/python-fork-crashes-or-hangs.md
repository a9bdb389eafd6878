# A fork crashed or hung a Python process

- **Found by** the `clients` tester, a model: `clients/fork_beside_busy_threads_crashes`, `clients/fork_during_first_request`, `clients/inherited_event_loop_crashes_parent`.
- **Symptom.** Workers got SIGSEGV or waited for ever, and an idle parent crashed when its worker ran the inherited event loop.
- **Cause.** The child inherited `parking_lot`'s table of parked threads, cells that another thread was initializing, and a dispatcher that ran the parent's client on the parent's sockets.
- **Fix.** The client uses the standard mutex, and no longer enables Tokio's `parking_lot` feature, which the first suggestion missed. Its cells take no lock. `import slotdb` initializes every Python object, and the cells of `pyo3` and `jiter` that calls reach. A child neither polls nor drops an inherited request, and gets `RuntimeError` for it, for its locked scan or watch, and for an event loop that the parent's client used. A new dispatcher on that loop was rejected, because its selector is shared with the parent.
- **Test.** The last three tests of `bindings/python/tests/test_fork.py`.
- **Cost.** `import slotdb` also imports `asyncio` and `json`, and each poll calls `getpid()`; not timed.
