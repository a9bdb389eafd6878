# An import sent every row again in a copy whose keys had expired

- **Found by** the `links` tester, a model: `import_expired_in_restored_copy`.
- **Symptom.** After an interrupted `import --replace`, a restore and the expiry of the keys, the same command exited with 0 and overwrote a later change. An attempt of release 0.3.0 did so in its own database too.
- **Cause.** A missing start key of another database counted as an import that never started here. Release 0.3.0 has no start key.
- **Fix.** A missing key counts as unsent only if it cannot have expired here: the database has never had a key retention, or its history reaches back to the table's creation or to before the attempt, which that of a copy cannot. Each attempt records its log time for that. An attempt of release 0.3.0 is resumed under a key retention only if its first batch is found.
- **Rejected.** Comparing the attempt's age with the retention, which may have been raised since the expiry. Comparing only the table's creation position, which is equal in databases that one script has set up.
- **Test.** In `slotdb-cli`: `expired_keys_stop_an_import_only_in_a_copy_that_may_have_had_them` and `import_of_release_0_3_0_is_resumed_only_while_its_keys_are_retained`.
- **Cost.** One or two more reads for each import; not timed. With a key retention, `--restart` is also needed where nothing would be overwritten: in a copy from after the import's end whose end key has expired, in another database whose table has the same creation position and whose history begins after the attempt, and after an attempt of release 0.3.0 that did not commit its first batch.
