# Node.js dropped a bound of `deleteRange`

- **Found by** the `clients` tester, a model: `clients/node_delete_range_drops_getter`.
- **Symptom.** A range whose `end` was a getter of its class deleted the whole prefix. So did `limit: null`.
- **Cause.** Options objects of any class were accepted, and then copied with the spread syntax, which takes only own enumerable properties. Allocation ranges, scans and `withOptions` did the same.
- **Fix.** `readOptions` reads every property along the prototype chain once, and all methods use its copy, so an unknown getter is refused too. A `null` `limit` or `count` is refused. Refusing every class instance would have broken programs that worked.
- **Test.** The first two of `bindings/node/test/options.test.js`.
- **Cost.** One copy of each options object; not timed.
