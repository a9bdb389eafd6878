# On a slow link, a resent page or a request behind a page timed out

- **Found by** the `links` tester, a model: `export_fails_after_pause_on_slow_link` and `restore_table_resume_on_slow_link`.
- **Symptom.** One pause of 400 ms, or one stopped node, failed an export 12 s into a page. An interrupted `restore-table` never continued at 2 Mbit/s.
- **Cause.** Only a page's timeout restarted, and not for an attempt after the first timeout. A client of several nodes discarded a long download after 100 ms of silence. The lookup of a batch's key waited behind the next page, or behind the batches being uploaded.
- **Fix.** The timeout of every request of a command or watch restarts whenever a part of a message crosses the connection. The node's unsolicited pongs show that for an upload. The restarts end with the request's fourth interrupted attempt, so a link that fails during each download still ends it. In the middle of a response, every client tolerates a silence as long as that response has taken, up to the 1.65 s of a client of one node.
- **Rejected.** Retrying the lookup: each other request of a command would need its own loop, and a retry waits behind the same messages.
- **Test.** `crates/slotdb-client/src/tests/downloads.rs`, and `test_repeated_restore_table_looks_up_its_batches_behind_a_page` in `bindings/python/tests/test_slow_links.py`.
- **Cost.** Any request of a command can outlast `--timeout-ms` while messages are in transit. A node that pauses in the middle of a slow response is left up to 1.6 s later. Not timed.
