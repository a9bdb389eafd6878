# `restore-table` never ended on a link that became silent during each page

- **Found by** the `callers` tester, a model: `restore_table_repeats_on_silent_link`.
- **Symptom.** Behind a path MTU black hole it printed "still reading the history" without end.
- **Cause.** `read_history` took each timeout for a replay, unless one request had four partial responses.
- **Fix.** A timeout counts as a replay only if answered pings cover half of it, since a pong cannot pass a stuck response. After other timeouts the read is repeated at most three times in a row.
- **Rejected.** Counting connection failures: a long replay must survive those.
- **Test.** `a_link_that_becomes_silent_during_each_page_ends_the_command` and `a_timeout_reports_answered_pings_only_if_they_cover_half_of_it`.
- **Cost.** With a `--timeout-ms` below 50 ms plus a round trip, no ping is answered in time, so a long replay fails.
