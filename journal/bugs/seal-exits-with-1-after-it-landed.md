# `seal` exited with 1 although its seal may have landed

A lead of the `exports` tester, a model, without a script.

**Cause.** `run_seal` gave every error status 1, also one after a PUT had landed. Only a cut-over mapped those to status 4.

**Fix.** The command first runs the checks that write nothing. A storage error after them has status 4, and says to run the command again.

**Test.** `a_seal_that_fails_after_its_first_write_exits_with_4`.

**Cost.** The command reads the log after the newest checkpoint once more.
