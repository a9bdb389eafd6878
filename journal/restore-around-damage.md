# A restore around one damaged object

## Problem

The fallback tried one checkpoint: the parent of a damaged newest one, or the highest number. Two known issues followed from that. Stated as a property, the gap was wider: a damaged
older checkpoint, table or archive group refused positions that other objects determine. `damaged_objects.rs` damages each object of a database and of a backup in turn, and computes from the intact source which positions need it.

## Choices

| Damage | Options | Chosen |
|---|---|---|
| A checkpoint or a table | Verify each table's bytes before the PUT, which decodes every table twice. Or read the copy's tables back before the replay instead of after it | The second. A damaged table stays in the destination, unreferenced, until its first collection |
| An archive group | Refuse, or chain the listed data objects between the group's two heads, which its parent records | The chain. It reads every object below the group |
| The newest checkpoint while an earlier format's slots are archived | Rebuild the cursor of the remaining slots from their hashes. Or keep a step's slots for one more checkpoint, and merge its object only in the next | The second, which deletes the search for that object. A bucket that 0.4.0 left at exactly such a checkpoint, damaged, no longer restores the positions of that step |
| A backup's newest checkpoint or floor after an interrupted run | The highest number may be unpublished and short. Any checkpoint of the backup has a prefix of the source's log | The one with the longest readable log. Without a position the restore is still refused, since nothing shows which run was the last |

The read-back marked a table as verified before it had read it. That was harmless while a failure ended the run, and would have passed a damaged table in a second attempt.

## What stays

Only the newest checkpoint of a backup anchors the log of the runs after the checkpoint before it, so those positions need it. A damaged archive object is not replaced by slots that still exist, which they do for about 5 s of writes.
