# A successor confirmed an erasure while its prefix held the value

Found by the `access_fixes` tester, a model. Script: `access_fixes/successor_confirms_erasure_early`.

**How it showed.** The source's purge ended between the two passes of a cut-over. `purge` then succeeded on the successor, although an
unused table there held the value.

**Cause.** The successor took the purge progress from the last pass, but the tables of the first pass stay until its first collection.

**Fix.** A restore and a cut-over use the progress from before their first attempt, so the new database repeats the purge.

**Test.** `a_cut_over_leaves_unused_tables_to_the_collection_of_the_new_database`, which failed before the fix.

**Cost.** A restore to a point reads the newest checkpoint once more. Not timed.
