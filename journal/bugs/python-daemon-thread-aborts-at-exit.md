# Python aborted at its exit if a daemon thread used the client

- **Found by** the `connectors` tester, a model: `connectors/daemon_thread_aborts_at_exit`.
- **Symptom.** SIGABRT in 20 of 20 processes with an event loop in a daemon thread.
- **Cause.** Before 3.13.8, CPython ends such a thread with `pthread_exit`. Its unwinding reached the native module's `catch_unwind` whenever the module had called Python code, such as a task's next step.
- **Fix.** `call_python` parks the thread in a destructor, as later versions of CPython do. It covers tasks, conversions and exceptions, and `get_many` takes a list. Python code that the interpreter itself runs below the module, such as a finalizer or a subclass's `items`, is not covered.
- **Test.** `test_a_process_exits_normally_while_a_daemon_thread_is_in_a_call` in `bindings/python/tests/test_interruptions.py`.
- **Cost.** One bound method for each resumed task; not timed.
