# HTTP closed a response whose caller was reading steadily

- **Found by** the `callers` tester, a model: `http_closes_steady_reader`.
- **Symptom.** A page or a watch that was read at 32 kB/s ended after about 4 MB.
- **Cause.** The write timeout measures the wait for writability, which Linux reports only once a third of the send buffer of up to 4 MiB is free.
- **Fix.** On Linux, `TCP_NOTSENT_LOWAT` bounds a connection's unsent bytes, so it becomes writable whenever the caller's receive window opens.
- **Test.** `caller_that_reads_slowly_gets_the_whole_response`.
- **Cost.** More writes for a large response, not measured. An unread response stays in the response budget instead of the kernel's buffer.
