# A scan ended, or a watch skipped a transaction, after an error

- **Found by** the `clients` tester, a model: `clients/scan_pages_ends_after_error`, `clients/node_watch_skips_large_change_set`.
- **Symptom.** Reading on after a `RefusedError` gave a normal end after 10 of 100 rows. A Node.js watch threw once for a change set of over 512 MiB, and went on after it.
- **Cause.** The iterators were generators, which end at their first exception, as did Rust's `into_stream`. A result left the native buffer before its conversion could fail.
- **Fix.** The iterators are objects that call the native read again. Python keeps a page or change set until it is converted and pending signals are handled. Node.js gets a change set in parts of about 4 MiB, and repeats any conversion error for ever. A signal that arrived after that still lost the result: see [python-signal-skips-page.md](python-signal-skips-page.md).
- **Test.** `a_watch_stream_does_not_end_after_an_error` in `crates/slotdb/tests/api/operations.rs`. `test_scans_and_watches_continue_after_an_outage` and `test_an_interrupted_conversion_skips_no_page_or_change_set` in `bindings/python/tests/test_interruptions.py`. Two tests of watches in `bindings/node/test/client.test.js`.
- **Cost.** None measured.
