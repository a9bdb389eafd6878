# Node.js ignored an options argument

- **Found by** the `clients` tester, a model: `clients/node_ignores_options_argument`.
- **Symptom.** `commit({ idempotencyKey })` applied a payment twice, and `insert` with `ttlMs` made a hold that never expired.
- **Cause.** JavaScript drops arguments after the last parameter.
- **Fix.** `limitArguments` wraps every public method but `close`, which serves as an event listener. Its table's type requires an entry for each method.
- **Test.** "a surplus argument and a closure that has not run" in `bindings/node/test/options.test.js`.
- **Cost.** One more call for each method; not timed.
