# GETs of the log timed each other out on a slow link

Found by the `stress` tester, a model. Script: `stress/restart_on_slow_link_thrashes`.

**How it showed.** After a restart during a bulk load, at 100 Mbit/s, nothing committed for 143 to 201 s where the transfer needs 17 s.

**Cause.** Over a hundred GETs shared the link, each with a timeout for its whole body, and each was hedged while its body was arriving.

**Fix.** The download of a slot fails only when it stalls. A GET of a slot whose download has made progress waits for that download. This is
sound because a slot does not change while it exists, and the floor is checked after the reads; the model check does not cover it, since it
has no driver.

**Test.** `a_slot_that_keeps_arriving_is_downloaded_once_and_does_not_time_out` in `slotdb-store`.

**Cost.** A download that stalls is hedged one hedge delay later. Not timed.
