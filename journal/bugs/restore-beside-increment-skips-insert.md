# A restore beside an increment skipped an insert

Found by the `migrations` tester, a model: `migrations/restore_beside_increment_skips_insert`.

**How it showed.** One client inserted 0, 1 and 2. A restore of a backup that was being extended had 0 and 2.

**Cause.** The increment fills its reserved names in fold order. The restore read them concurrently, and got an early one before it was filled and a later one after.

**Fix.** `read_inbox` skips reservations, and in a backup repeats its listing until a pass finds no new object. Stopping at the first reservation is wrong: a killed
increment can leave one before the inserts of a finished run.

**Test.** `a_restore_beside_an_increment_has_no_insert_without_the_earlier_ones`. One older test used an empty object as an insert, and now writes a real one.

**Cost.** One GET and one LIST more for a backup with inserts. A restore can last until a running increment has written its inbox.
