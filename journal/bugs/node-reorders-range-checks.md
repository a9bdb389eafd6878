# Node.js ran range checks after row checks

- **Found by** the `buyers` tester, a model: `buyers/node_reorders_range_checks`.
- **Symptom.** `checkRangeUnchanged(page).checkAbsent(...)` was rejected with `row_exists`, and in Python with `range_changed`. A keyed repeat in the other language was "a different transaction".
- **Cause.** The builder kept range checks in their own list, and the native module appended it.
- **Fix.** Each range check carries its index among all checks.
- **Upgrade.** That changes the payload hash. A keyed retry across the client's upgrade would get `InvalidInputError`, which means that nothing was applied, and a caller could then use a new key. So after that one error, a keyed transaction with range checks is sent again with the same key in the order of release 0.3.0, and gets the first verdict.
- **Options not built.** A hash that ignores the order would change every stored hash. An upgrade note alone would break a retry that the release's docs allow.
- **Test.** The conformance case `range_and_row_checks_run_in_order`, and "a keyed retry gets the verdict of release 0.3.0" in `bindings/node/test/client.test.js`, which fails without the second send.
- **Cost.** A second log entry for such a retry, or for a misused key. A key's first transaction also matches a Node.js one that differs only by earlier range checks. A client of release 0.3.0 that repeats a new client's transaction still gets the error, as it did for Python's.
