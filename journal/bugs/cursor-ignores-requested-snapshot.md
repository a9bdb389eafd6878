# A cursor overrode the snapshot that its request named

- **Found by** the `buyers` tester, a model, from the code. The `drivers` tester then showed it in Python and Node.js: `drivers/cursor_overrides_requested_snapshot`.
- **Symptom.** HTTP returned the cursor's snapshot for a request with another `at_position` or `at_time_ms`. `scan --cursor` had the same code.
- **Cause.** `scan_page` replaced the handle's consistency, even if that named a position or time.
- **Fix.** `scan_page` refuses a cursor whose position is not the requested snapshot's. A first fix covered only HTTP and the command.
- **Unchanged.** `min_position` beside a cursor. Release 0.3.0 tells a caller to pass its highest position on every local read, and says that a cursor replaces the snapshot. A refusal would break such a caller that writes between pages, and a newer snapshot would break the scan.
- **Test.** `a_cursor_is_refused_with_another_snapshot` in `crates/slotdb-http/tests/http/rows.rs`, and the conformance case `cursor_of_another_snapshot_is_refused`.
- **Cost.** One more read, of no rows, for a page with both a cursor and a time; see `cursor-with-time-repeats-replay.md`. A program that passes a new time with each page must omit it after the first, although the Rust docstring of 0.3.0 allowed any consistency. That was accepted, because the override answered a read of one position with the rows of another, and the manuals of Python and Node.js say to repeat the arguments.
