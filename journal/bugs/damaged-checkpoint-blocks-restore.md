# A damaged newest checkpoint prevented every restore

Found by the `exports` tester, a model: `exports/damaged_checkpoint_blocks_earlier_restore`.

**Cause.** Only the newest checkpoint was used as the index of the history, although its parent and the slots after that one hold the same states.

**Fix.** `restore` uses the object with the previous number if the hash chain runs from it through the slots to the floor's position. That excludes a checkpoint of another
log, and the unpublished ones of a backup. It refuses if that parent has an unfinished purge, since the damaged checkpoint may have given up that history.

**Still refused, with the object's name.** A damaged `floor`, the only record of what is published and of which slots are strays; a damaged `database`; a backup's newest
checkpoint; and a position whose archive object the damaged checkpoint has merged, once that object is collected.

**Rejected without a run.** The highest readable checkpoint of a listing may belong to an interrupted increment or to another copy, or precede a purge.

**Tests.** `damaged_checkpoint.rs` in `slotdb-store`. `known_issue_a_damaged_checkpoint_hides_the_positions_that_it_has_merged` shows the last refusal.

**Cost.** None for an intact source. The fallback reads the slots of one checkpoint twice.
