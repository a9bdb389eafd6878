# A cloned row's exact number was stored as an object

- **Found by** the `clients` tester, a model: `clients/node_cloned_row_changes_number`.
- **Symptom.** After `structuredClone`, writing the row back stored `{"text": "33.3..."}`.
- **Cause.** A clone has no class, so it was a valid plain object.
- **Fix.** An `ExactNumber` has a second property whose value is NaN, which no stored object can have. A plain object with exactly those two is written as the number. A property that cannot be cloned would have broken programs that only pass rows to a worker.
- **Test.** "a structured clone of a row keeps its exact numbers" in `bindings/node/test/values.test.js`.
- **Cost.** None measured.
