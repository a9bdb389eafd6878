# An incremental backup was refused for a purge from before a restore

**Found by** the `recovery` tester, a model: `recovery/incremental_refused_without_purge`.

**Symptom.** After a restore to a position that starts from a purge's base, every incremental run but the first was refused.

**Cause.** A base records no progress of its purge, so the restored database repeated the purge.

**Fix.** A restore takes the progress from the source's newest checkpoint, capped by the purge position of the checkpoint that it starts
from.

**Test.** `a_restore_from_the_base_of_a_purge_has_finished_that_purge`.

**Cost.** No request.
