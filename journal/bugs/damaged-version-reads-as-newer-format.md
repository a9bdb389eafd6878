# A damaged version field read as a newer format

Found by the `replicas` tester, a model: `replicas/damaged_checkpoint_blocks_cutover` with `MODE=version`. Its other two modes were fixed with [the fallback](damaged-checkpoint-blocks-restore.md).

**How it showed.** One bit of the newest checkpoint's version flipped. `restore` said "upgrade slotdb" and did not use the checkpoint before it.

**Cause.** `decode_envelope` tested the version before the checksum.

**Fix.** If the checksum matches with a known version in that field, the error is a checksum mismatch, for every kind of object.

**Rejected.** Testing the checksum first. A newer format with another envelope would then count as damage, and get the fallback.

**Tests.** `a_damaged_version_field_is_not_a_newer_format`, which failed without the fix. Three tests of a newer format changed only the version of an object, which is this damage. They now change a second byte, and keep their assertions.

**Cost.** Up to four more checksums of an object with an unknown version.
