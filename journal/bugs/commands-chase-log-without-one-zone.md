# Distant commands never finished if they could not reach one zone

Found by the `replicas` tester, a model: `replicas/copy_without_goal_never_ends`.

**How it showed.** At 2,000 writes/s and with 250 ms more for each request, `backup` ran until the writes stopped if one zonal bucket refused only its requests. So did `restore` with a damaged newest checkpoint.

**Cause.** The [search for a goal](commands-chase-end-of-log.md) needed all three answers for a slot, and the newest checkpoint. The latter was fixed with [the fallback](damaged-checkpoint-blocks-restore.md).

**Fix.** With a write quorum of 3, two buckets show that a slot is absent, as in a zonal scan. A new slot has landed if the `complete_below` of a later one in any bucket shows that.
A probe waits 0.5 s for the third answer. The script's command ends in 17 s with a zone that refuses or hangs, and in 28 s with the damaged checkpoint (one run each, debug build).

**Rejected without a run.** Taking a slot in two buckets for landed: one may have lost the fence of a takeover. Taking the slot one window past the absent one for new: the window starts at the highest landed slot.

**Tests.** `goal_is_found_while_one_zone_hangs`, which timed out without the fix, and those in `goal.rs`. `goal_model.rs` now lets any one bucket fail to answer.

**Cost.** Without one zone, the search takes at least one more landed slot.
