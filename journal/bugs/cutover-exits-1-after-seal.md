# A cut-over exited with status 1 after it had sealed its source

Found by the `exports` tester, a model: `exports/cutover_exits_1_after_seal`.

**How it showed.** The store failed for 25 s from the copy's last PUT on. The source was sealed and the copy complete, but the command reported a plain failure.

**Cause.** The summary read the copy's id back from the store, outside the code that turns an error after the seal into status 4. A backup and a restore could also report a failure for a finished copy.

**Fix.** The copy already knows its id, so the summary carries it, and the GET is gone.

**Test.** `a_cut_over_needs_no_request_after_its_last_put`, which failed without the fix.

**Cost.** None; one GET less.
