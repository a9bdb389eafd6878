# An import on a slow link sent its batches repeatedly

Found by the `copy_fixes` tester, a model. Script: `copy_fixes/import_resends_stale_batches`.

**How it showed.** At 1.25 MB/s it uploaded 2.64 times the file, or failed. The fix in `commands-write-later-table.md` introduced this.

**Cause.** A batch waited for longer than the leader's 10 s of history, after which the leader failed its check, although the range is
empty.

**Fix.** The check of an empty range needs no history, and fails only if its table or index was replaced.

**Test.** `ranges::an_empty_range_fails_only_once_its_table_is_replaced` in `slotdb-txn`.

**Cost.** None.
