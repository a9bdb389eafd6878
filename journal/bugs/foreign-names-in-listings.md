# A foreign name under `inbox/` or `aborts/` counted as an object of the database

Found by the `upgrade` and `reports` testers, both models: `upgrade/directory_marker_blocks_purge_and_seal` and
`reports/nested_inbox_prefix_breaks_backups`.

**Symptom.** With a console's directory marker, `purge` never returned and `seal` failed. Any other object there failed `backup` and `verify`.

**Cause.** Each caller took every listed path for its own. Nodes parsed only the last segment, so they also listed the inbox of a nested prefix.

**Fix.** Listings of these two directories return a path only if formatting its parsed name gives the same path.

**Test.** `listings_of_the_inbox_and_the_abort_lists_omit_foreign_objects`.

**Cost.** One path is formatted for each listed object. This was not timed.
