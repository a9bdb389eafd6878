# One instant was two keys, and a date after 9999 sorted first

- **Found by** the `limits` and `clients` testers, both models: `limits/date_key_differs_between_clients`, `clients/node_maximum_date_sorts_first`.
- **Symptom.** Python and Node.js both held one seat, under `.000000Z` and `.000Z`. `deleteRange({ end: now })` deleted the row of `new Date(8.64e15)`.
- **Cause.** Each client wrote its language's ISO string, and JavaScript's starts with a sign outside the years 0 to 9999.
- **Fix.** Node.js refuses a `Date` in a key or a table's bound, and the error has both strings. Python's form is then the only implicit one, so Python programs need no change. Changing either encoding would have made stored rows unreachable. Years outside 0 to 9999 are refused everywhere. Values followed later; see `date-values-differ-between-clients.md`.
- **Test.** "a Date is refused wherever it could be compared with the string of another client" in `bindings/node/test/values.test.js`.
- **Cost.** Node.js programs with a `Date` in a key must call `toISOString()`.
