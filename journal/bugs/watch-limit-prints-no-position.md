# `slotdb watch --limit` printed no position to resume from

Part of known bug 6.8. Found by a tester, a model. Fixed.

**Cause.** The signal and each error printed it, and the end of the loop did not. With `--snapshot` on an empty range, the text output then had no position at all.

**Test.** `watch_that_reaches_its_limit_prints_where_to_resume`.
