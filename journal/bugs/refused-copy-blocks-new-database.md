# A refused copy made the database in its destination unusable

**Found by** the `copy_fixes` tester, a model: `copy_fixes/refused_copy_blocks_new_database`.

**Symptom.** The first PUT of `restore` was delayed, and a node started on the empty destination and acknowledged writes. The command failed,
but its marker stayed as `floor`. The node could write no checkpoint, and after it stopped nothing opened the database.

**Cause.** A new database has no floor until its first checkpoint, so the create-only marker can land in it.

**Fix.** A copy of format 3 writes no slot, and no node starts on its marker. So `read_floor` takes such a marker beside slot 0 for an absent
floor, and the first checkpoint replaces it by `If-Match`. It reads the floor again after the slot, since the copy may have been published and
served in between. Copies of formats 1 and 2 wrote slots, so their markers always count.

**Rejected.** Withdrawing the marker: a killed command cannot, and a DELETE could remove a real floor. Claiming the prefix with `database`
first: a node would then serve that id before the marker lands, and a late marker could still land in a reused prefix.

**Test.** `the_late_marker_of_a_copy_changes_nothing_for_a_new_database`, `an_unfinished_backup_of_format_2_is_not_a_new_database`.

**Cost.** One more GET for each read of a marker, which a running copy does for each table; not timed.
