# A rejection omitted the committed row that its transaction had deleted

Found by the `transactions` tester, a model. Script: `transactions/rejection_omits_committed_row`.

**How it showed.** A delete followed by an increment past its floor was rejected with `row: null`, although the row existed.

**Cause.** The rejection was built from the transaction's own view, in which the row was absent. The models of the state tests and of the
simulation had the same rule, so they agreed with it.

**Fix.** A rejection without a row takes the one that the row's first mutation saw. Both models now expect it.

**Test.** `fields::a_rejection_shows_the_committed_row_that_its_transaction_deleted_first` in `slotdb-txn`.

**Cost.** None for a commit.
