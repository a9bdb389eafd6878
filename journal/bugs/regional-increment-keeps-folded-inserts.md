# A regional-only increment never deleted a folded inbox object

A lead of the `exports` tester, a model: `exports/probe_regional_increment`. The object stayed in the backup. The restored rows and conflicts were right, also after
a delete of the row or a drop of its table.

**Cause.** The flag alone disabled the deletion, also for a log that omits no commit.

**Fix.** An increment deletes the objects that the source no longer lists, unless its log may omit commits after that listing. In a zonal epoch the fold may be
among the omitted commits, so such a run still deletes no object, and adds none.

**Test.** `regional_increment_deletes_a_folded_insert_unless_it_omits_commits`.

**Cost.** One more listing, and with `--regional-only` one more read of the log after the newest checkpoint.
