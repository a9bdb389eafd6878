# After an upgrade from format 1 or 2, a damaged checkpoint blocked restores of the old history

Found by the `sources` tester, a model: `sources/damaged_checkpoint_after_upgrade_blocks_history`. A restore without a position worked.

**Cause.** The damaged checkpoint had archived the old slots, which were then deleted. Its parent still named them.

**Fix.** The fallback uses a listed archive object if the hash chain runs through it from the start of the parent's unarchived log to its end. That end also counts for a merged object.

**Test.** `the_slots_of_an_earlier_format_that_a_damaged_checkpoint_has_archived_are_restored`, which failed without the fix.

**Still refused, with the object and a remedy.** One checkpoint archives at most 4,096 batches or 32 MiB. If the damaged one did not put all remaining slots into one object, the old positions
from its step on are refused. No intact checkpoint has the head at the end of that object or the cursor of the remaining slots, and an object of any log continues position 0.
[Fixed](../restore-around-damage.md) after 0.4.0. Test: `the_slots_of_an_earlier_format_that_a_damaged_checkpoint_has_archived_are_restored`.

**Cost.** None for an intact source. The fallback reads that object once more.
