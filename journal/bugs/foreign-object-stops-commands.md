# A foreign object stopped `backup`, `verify` and `seal`

**Found by** the `upgrade` and `reports` testers, both models: `upgrade/directory_marker_blocks_purge_and_seal` and
`reports/nested_inbox_prefix_breaks_backups`.

**Symptom.** A directory marker, a text file or a nested database under `inbox/` or `aborts/` failed each command, although nodes ignored
it.

**Cause.** The commands took every listed object for one of the database's.

**Fix.** A listing of either directory returns only names that slotdb writes.

**Test.** `a_cut_over_ignores_probe_objects_and_foreign_objects`.

**Cost.** No request.
