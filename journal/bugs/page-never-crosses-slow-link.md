# An export or a watch never advanced on a slow link

- **Found by** the `operator` and `connectors` testers, both models: `operator/export_fails_on_slow_link`, `connectors/watch_never_advances_on_slow_link`.
- **Symptom.** At 2 Mbit/s an export of 5 MB failed, and a watch that was 4 MiB behind timed out at every attempt.
- **Cause.** A page has up to 4 MiB. The timeout discarded it while it was arriving, and the next attempt asked for the same page.
- **Fix.** For a watch, and for the pages that commands read, the timeout restarts whenever a part of a response arrives. That includes another request's response, behind which the page may wait. An attempt that is sent after the first timeout gets no restart, so a link that fails during each download still ends the read. It works with earlier nodes. `slow-link-fails-resent-and-waiting-requests.md` replaces that limit and extends the rule to every request of a command.
- **Rejected.** Smaller pages after a timeout: a watch's query has no limit, one transaction can have 8 MiB, and the discarded page still occupies the link. Restarting every read's timeout: a program's `get` or `scan` must end within its timeout, and it can choose `page_rows`. A watch already waits without a limit, or with its caller's own.
- **Test.** `bindings/python/tests/test_slow_links.py` and `crates/slotdb-client/src/tests/downloads.rs`.
- **Cost.** A command can wait for a page for longer than `--timeout-ms`. One comparison for each socket read; not timed.
