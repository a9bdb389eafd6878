# Slow holds caused pings, which made them slower

**Found by** a model, while it [profiled scale 1](../cpu-at-peak.md) of the national preset.

**How it showed.** On a full machine holds took 105 ms at p50 and 268 at p99, and 87 and 175 with pings switched off.

**Cause.** A client pinged after 50 ms of silence whenever a hold was in flight, however long holds usually took. Each ping costs two packets and the wake-ups of both sides.

**Fix.** While the moving average of the holds' latency exceeds 50 ms, the ping waits a quarter longer than that, and at most 200 ms.

**Test.** `holds_cause_pings_only_while_they_are_slower_than_usual` in `slotdb-client`.
