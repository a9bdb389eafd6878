# A fork during a large read left Python's garbage collector disabled

- **Found by** the `applications` tester, a model. Its script is lost.
- **Symptom.** While one thread scanned rows with long fractions, 83 of 100 forked children had `gc.isenabled()` false, and so never freed a cycle. After the fix none had.
- **Cause.** The client disabled the collector while it built a list of 500 or more objects. Decoding such a fraction runs Python code, which lets other threads run, and the child lacks the thread that would enable it again.
- **Fix.** The pause is removed. A fork hook would have left its other effect: the end of a pause undid another thread's `gc.disable()`.
- **Test.** `test_a_large_read_never_disables_the_garbage_collector` in `bindings/python/tests/test_fork.py`.
- **Cost.** On Python 3.11, collections for a scan of 50,000 small nested rows took 145, 271 and 239 ms of CPU time with the pause, most likely in the pass that follows it, and 196, 177 and 219 ms without. The machine was busy and the builds had different profiles, so whole scans were not compared. Larger rows may cost more.
