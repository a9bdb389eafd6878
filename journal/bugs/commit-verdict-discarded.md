# The limit on unconfirmed failures discarded a commit with results

Found by the `history` tester, a model. Script: `history/discarded_commit_verdict`.

**How it showed.** After 13,000 invalid writes of the same client, resolving an applied increment failed with "no longer retained".

**Cause.** Every verdict that needs an encoded outcome counted as a failure, and a commit with results needs one.

**Fix.** Each retained verdict records whether it is a failure. Nodes need not agree on which verdicts they retain, so a mixed cluster is
unaffected.

**Test.** `the_limit_on_failures_discards_no_commit` in `slotdb-txn`.

**Cost.** 8 more bytes of memory for each unconfirmed verdict.
