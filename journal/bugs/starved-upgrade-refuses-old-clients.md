# `.ci/upgrade` fails on a machine without free CPU time

Found by a developer, a model, in one run beside nine other clusters. It is open, and no fix was tried. That run's log was not kept, so the failure below may differ from it.

**How it shows.** With the leader of format 2 paused and 20 busy loops for each core, that release's clients refused 152 writes without sending them. No outcome was unknown, and no answer was wrong.
Runs with 0, 3, 8 and 14 loops for each core passed. Pausing both new nodes for 3.6 s during the leader's pause gave a gap of 11 s and 36 refusals.

**Cause.** By its code, that client refuses new writes after a verdict that took over a quarter of its timeout, which is 7.5 s here. The usual gap is 4.5 s.
A new node waits for two lease timeouts before it replaces a silent leader of an older format. That is 2 s plus 18 hedge delays of its GETs and twice its tolerance: 3.3 to 7.0 s in the runs with and without loops.

**Why it is kept.** That takeover cannot be undone, and on a slow machine the old leader is late too. The refusal is in a released client.
