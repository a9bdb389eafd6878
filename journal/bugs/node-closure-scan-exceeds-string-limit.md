# A Node.js closure's scan of over 512 MB threw an untyped error

- **Found by** the `buyers` tester, a model: `buyers/node_closure_scan_exceeds_string_limit`.
- **Symptom.** `db.scan` returned 420 rows of 1 MB, and `transaction.scan` threw "Failed to convert rust `String`".
- **Cause.** All rows were one JSON string, longer than V8 allows. So were those of a closure's `getMany`, whose own writes no node limits.
- **Fix.** Both return parts of about 4 MiB, with the code that splits change sets. From the code, the other results are bounded by the limits on a page, a multi-get or a frame.
- **Test.** "a closure's large scan and its own large writes are decoded in parts" in `bindings/node/test/client.test.js`.
- **Cost.** One more array for each read of a closure. Not timed.
