# A repeated purge reported success for keys that were hashed after its rewrite

Found by the `hashes` tester, a model: `repeated_purge_succeeds_with_key_text.py`. [The earlier fix](purge-led-by-earlier-release.md) was incomplete.

**How it showed.** Release 0.3.0 finished a purge at `P`. Once its base had expired, or on a restored copy, `purge --before-position P` exited with 0, and tables had a key's text.

**Cause.** The check asked whether the oldest checkpoint had hashed its keys. A newer node does hash them, but after the purge no compaction need follow, so older runs keep the text.

**Fix.** A checkpoint that hashes keys for a purge whose rewrite has finished stores that purge's position, under key `03` of keyspace 7. So does the replay of a restore.
The command exits with 4 until a later purge has finished.

**What remains.** Where a build before this fix has already finished such a pass, nothing records it. A purge without a position erases the text there too.

**Test.** The second half of `a_purge_that_an_earlier_release_has_advanced_hashes_its_keys_or_fails_its_check` in `slotdb-store`.

**Cost.** One more stored record, which earlier builds ignore. Each checkpoint of a purged database repeats two point reads. Not timed.
