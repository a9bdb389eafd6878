# `status` named no cause while inserts waited for checkpoints, or while every PUT was slow (6.5)

**Found by** a tester, a model: `adoption/status_misses_writes_blocked_by_checkpoints`, `adoption/status_misses_slow_puts_under_light_load`.

**Symptom.** While PUTs of tables failed, large inserts timed out as unknown, and neither `status` nor an alert said why. With one writer and PUTs of 1.5 s, `status` often found nothing.

**Cause.** The limit on values in segments made writes wait without end, and no rule read that size. A rule needs three requests, and the sample of 1 s had at most one.

**Fix.** Once that limit has been passed for a checkpoint's interval, a write that needs a segment is refused as `state_memory`. A shorter wait stays, since it paces a burst.
`status` and `CheckpointsStalled` read the size. `status` samples a node for longer while it has a slow request but too few to judge.

**Rejected.** Naming the store after one slow request, which a healthy store has too.

**Not fixed.** The writes that already wait when the stall begins still end as unknown: 200 of 6,200 errors in the first script. They may commit later.

**Tests.** `write_that_needs_a_segment_is_refused_while_checkpoints_stall`, `writes_that_wait_for_checkpoints_are_named_before_any_is_refused`,
`status_names_a_slow_store_although_one_request_ends_in_its_interval_at_most`, and a case in `deploy/alerts.test.yaml`.

**Cost.** `status` takes up to 7 s longer on a slow store.
