# `create_index` denied an index that was then enforced

- **Found by** the `clients` tester, a model: `clients/create_index_refused_but_applied`.
- **Symptom.** An outage during the build gave `Refused`, and the unique index later rejected writes.
- **Cause.** The error of a polling read became the error of the call.
- **Fix.** After the commit, a failed wait is `OutcomeUnknown` with the committed intent's id, and says that the same call waits again. A build that fails on its rows stays `InvalidInput`: that index is not enforced.
- **Test.** `create_index_has_an_unknown_outcome_if_its_wait_fails` in `crates/slotdb/tests/api/operations.rs`.
- **Cost.** None.
