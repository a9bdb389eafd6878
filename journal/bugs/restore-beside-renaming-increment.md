# A restore beside an increment lost an acknowledged insert

Found by the `transfers` tester, a model. Script: `transfers/restore_beside_renaming_increment`.

**How it showed.** A backup by 0.3.0 had an unfolded insert. A restore that ran beside the next increment lacked it, and both exited with 0.

**Cause.** The fix in `late-delete-of-killed-increment.md` introduced this. The increment wrote the object under a new name and deleted the old one, and a
restore takes an object that disappears for one that is in the log.

**Fix.** An increment deletes an object, under either name, only once the source has folded it. A leader applies an intent once, so the second object has no effect.

**Test.** `an_increment_keeps_the_old_name_of_an_insert_until_the_source_has_folded_it`.

**Cost.** Such a backup holds those objects twice until the source has folded them.
