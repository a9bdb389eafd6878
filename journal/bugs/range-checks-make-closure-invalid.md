# Range checks made a closure invalid

Bug 2.7. Found by a tester, a model. Script: `leads/range_checks_make_closure_invalid`.

**How it showed.** A closure with hundreds of scans and 16 MB of indexed JSON ended as invalid, and committed when it was run again.

**Cause.** Passing range checks added their search to the limit on evaluated JSON. That search depends on what the leader has in memory, but an invalid verdict is final.

**Fix.** The range checks of a transaction have a budget of their own, of the same size. Past it they fail, so a closure runs again. The other limits that make a transaction invalid count only its own rows and values.

**Test.** `ranges::costly_range_checks_commit_or_fail_but_make_no_transaction_invalid` in `slotdb-txn`.

**Cost.** The most work that one transaction can cause is the sum of the two budgets, where it was one.
