# Python aborted at exit while a daemon thread iterated over an argument

Found by a tester, a model, on release 0.5.0.

**How it showed.** On Python 3.11, a process aborted if a daemon thread was encoding a `list` or `dict` subclass.

**Cause.** `__iter__` and `items` ran outside `call_python`, so `pthread_exit` unwound through the module. An iterable of keys or ranges ran outside it too, though no test made that abort.

**Fix.** They run within `call_python`, as `list(value)`. [A later fix](python-exit-aborts-in-conversion.md) covers the other special methods.

**Test.** Three more cases of `test_a_process_exits_normally_while_a_daemon_thread_is_in_a_call`, of which the two subclasses aborted before.
