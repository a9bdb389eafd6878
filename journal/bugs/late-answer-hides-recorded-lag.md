# A late answer to a GET of `time-lags` hid a recorded lag

A tester's lead, which the fixer, a model, reproduced: `late_time_lags_answer_serves_later_reads`.

**How it showed.** A node was paused for 9 s during the GET. Meanwhile the script damaged the object, which then covers all earlier times, as a recorded lag covers its own.
After it resumed, the node served a new read as of such a time. Without a GET in flight, it refused. No run had a real lag within the pause.

**Cause.** An answer served reads for 1 s from its arrival, however old it was.

**Fix.** It also must belong to a GET that was sent at most 1 s before the read arrived. Counting the second from the send alone would refuse every read on a store whose GETs take longer.

**Test.** `late_answer_serves_the_read_that_requested_it_and_no_later_one`.

**Cost.** While these GETs take over 1 s, each read as of a time waits for one. Their rate is unchanged.
