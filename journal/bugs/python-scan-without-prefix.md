# `scan(prefix=None)` returned the whole table

- **Found by** the `user` tester, a model, without a script.
- **Symptom.** A missing customer id gave every customer's rows. A misspelled option was ignored too if it was `None`.
- **Cause.** Options that were `None` were dropped before they were read.
- **Fix.** `prefix=None` and unknown names are invalid. `start` and `end` may stay `None`, which means an open end, as in a slice.
- **Test.** `test_a_prefix_of_none_is_refused` in `bindings/python/tests/test_interruptions.py`.
- **Cost.** A program that means all rows passes `()`.
