# `slotdb watch` exited if it started during a stall of writes

- **Found by** the `pages` tester, a model: `pages/watch_exits_during_write_stall`.
- **Symptom.** Status 1 after 10 s, while log PUTs failed and a write of another table was pending.
- **Cause.** The fix of `command-takes-stale-position-as-current.md` waited for all batches in flight.
- **Fix.** That fix is undone for `watch`. The old bug is the lesser one: the watch also prints a change that was in flight at its start, and skips none.
- **Failed attempt.** Retries of the strong snapshot kept the command running, but its start position then included a put that was sent 13 s after its launch, so it did not print that put.
- **Test.** `current_position::watch_starts_during_a_write_stall` in `slotdb-cli`.
- **Cost.** The old bug was open again for `watch`, until `../client-protocol-4.md`.
