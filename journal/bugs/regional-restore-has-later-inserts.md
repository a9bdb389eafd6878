# A regional-only copy had inserts without the commits before them

Found by the `migrations` tester, a model: `migrations/regional_restore_has_order_without_seat`.

**How it showed.** After 6 of 9 kills of all nodes under direct load, `restore --regional-only` had 4 to 17 orders without their seats, which then sold again.

**Cause.** The copy ended its log at the last regional copy, but took the present inbox.

**Fix.** `read_inbox` returns nothing if its client omits zonal commits and the log ends in a zonal epoch. The copy is then the state at its last position. This covers `backup`
and increments, and such an increment deletes no inbox object. Selecting objects by their reservation time would keep a few more, but the objects of 0.3.0 have none.
At first `verify` skipped the inbox too, as the `commands` tester, a model, found (`commands/regional_verify_skips_inbox`); it now reads every object.

**Test.** `regional_copy_has_no_insert_that_follows_an_omitted_commit`.

**Cost.** Such a copy lacks the direct inserts that the regional log does not have; the source keeps them. It reads the log after the newest checkpoint twice.
