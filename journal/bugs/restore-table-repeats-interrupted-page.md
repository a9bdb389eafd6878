# `restore-table` never ended on a link that failed during each page

- **Found by** the `uploads` tester, a model: `restore_table_never_ends_on_resets`.
- **Symptom.** It printed "still reading the history" without end, where `export` failed after one timeout.
- **Cause.** `read_history` took every timeout for a long replay, as long as a small read succeeded.
- **Fix.** The error of a request that is past the client's limit of interrupted attempts says so, and `read_history` returns it.
- **Rejected.** Ending after two timeouts with a connection failure: a long replay must survive those.
- **Test.** `a_link_that_fails_during_each_page_ends_the_command`.
- **Cost.** None.
