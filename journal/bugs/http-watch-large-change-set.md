# An HTTP watch never passed a large change set

Found by the `reports` tester, a model. Script: `reports/http_watch_stops_at_large_expiry`, `stress/http_watch_never_passes_mass_expiry`.

**How it showed.** With `previous=true`, a mass expiry or range deletion of over 96 MiB ended every resumption with `overloaded`.

**Cause.** The feed held a whole change set, twice, within the caller's budget, and one entry can remove gigabytes of rows.

**Fix.** The feed writes the one event as its pages arrive, with its id last. Several events for one transaction would have changed what
callers parse.

**Test.** `watch::a_change_set_larger_than_the_buffers_is_one_event` in `slotdb-http`.

**Cost.** An error in the middle of such an event ends the stream without an `error` event.
