# `verify` reported an intact checkpoint of format 1 or 2 as damaged

Found by the `replicas` tester, a model: `replicas/verify_reports_intact_checkpoint_as_damaged`. The [check of the next checkpoint](verify-skips-next-checkpoint.md) caused it.

**How it showed.** A node of format 1 or 2 died between the PUTs of a checkpoint and of the floor. `verify` exited with 1: "the log has no batch that ends at its position".

**Cause.** `verify_copy` followed the hash chain only through the archive. Such a checkpoint retains its log in slots, and so do the first ones after an upgrade.

**Fix.** It reads the archive before those slots, the slots, and the archive after them.

**Test.** `an_unpublished_checkpoint_is_verified_against_its_unarchived_log`, which failed without the fix.

**Cost.** With such a checkpoint, the retained slots are read a second time.
