# HTTP closed a response whose caller was reading steadily

- **Found by** the `callers` tester, a model: `http_closes_steady_reader`.
- **Symptom.** A page or a watch that was read at 32 kB/s ended after about 4 MB.
- **Cause.** The write timeout measures the wait for writability, which Linux reports only once a third of the send buffer of up to 4 MiB is free.
- **Fix.** A poll writes into any free space of the buffer, so the poll at the timeout sees the caller's progress. The timeout is below TLS.
- **Failed attempt.** With `TCP_NOTSENT_LOWAT`, a response of 300 kB no longer fitted the buffer, and was cut off for a caller at 4 kB/s. The `commands` tester,
  a model, found that: `commands/http_truncates_for_slow_reader`.
- **Test.** `caller_that_reads_slowly_gets_the_whole_response` and `response_that_fits_the_send_buffer_outlasts_the_stall_timeout`.
- **Cost.** One more system call for each write that would block. A caller that stops reading can keep its connection for two timeouts.
