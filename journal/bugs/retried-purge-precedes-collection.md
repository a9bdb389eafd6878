# A retried partial purge reported success before the archive lost a key's text

Found by the `hashes` tester, a model: `retried_purge_succeeds_with_archived_key.py`.

**How it showed.** `purge --before-position P` exited with 4 for [an expiry by text](partial-purge-keeps-key-text.md). A retry exited with 0 once that history had expired, 3 s before its archive object was deleted.

**Cause.** The check took the start of the retained history for proof of deletion. Collection follows later, and can fail.

**Fix.** Only a finished purge is such proof. If the last one precedes the last expiry by text, the check passes only while the history starts at its position, without an earlier key.
So retries keep exiting with 4, and a purge at the position that the error names succeeds. The script retries at `P` without a limit, so it needs one now.

By reasoning, a wait for the archive object would not suffice. A base at the end of the retention and a restore both replay the expiry into tables, and only a purge clears disk caches.

**Test.** `a_purge_before_an_expiry_by_text_fails_its_check_after_that_history_has_expired` in `slotdb-txn`.

**Cost.** If the history starts after `P`, the command can exit with 4 although the text is gone. That needs an expiry between `P` and the database's first purge.
