# A refusal of a large body was a broken pipe

Found by the `interfaces` tester, a model. Script: `interfaces/http_oversized_refusal_unreadable`.

**How it showed.** A caller that sent 17 MiB before it read got a broken pipe, which is an unknown outcome, in place of 413.

**Cause.** Only the refusal for overload read the rest of the body.

**Fix.** Every refusal of an authenticated request is sent at once, while a task reads and discards the body for at most the stall timeout.

**Test.** `ignored_input::caller_that_sends_its_whole_body_first_reads_the_refusal` in `slotdb-http`.

**Cost.** The node receives refused bodies, without buffering them.
