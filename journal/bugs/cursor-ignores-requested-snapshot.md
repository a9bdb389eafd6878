# A cursor overrode the snapshot that its request named

- **Found by** the `buyers` tester, a model, from the code. The test reproduces it.
- **Symptom.** HTTP returned the cursor's snapshot for a request with another `at_position` or `at_time_ms`. `scan --cursor` had the same code.
- **Cause.** `scan_page` replaces the handle's consistency, as it must for a library's long-lived handle. HTTP and the command put a request's own arguments there.
- **Fix.** Both refuse a cursor whose position is not the requested snapshot's.
- **Unchanged.** `min_position` beside a cursor. Release 0.3.0 tells a caller to pass its highest position on every local read, and says that a cursor replaces the snapshot. A refusal would break such a caller that writes between pages, and a newer snapshot would break the scan.
- **Test.** `a_cursor_is_refused_with_another_snapshot` in `crates/slotdb-http/tests/http/rows.rs`.
- **Cost.** One more read of one row for a page with both a cursor and a time.
