# `import --replace` could never finish over large indexed rows

Found by the `interfaces` tester, a model. Script: `interfaces/import_replace_never_finishes`.

**How it showed.** A file of small rows replaced 1,000 rows of 40 KB in a table with an index. Every run failed at the limit on evaluated JSON, and advised another.

**Cause.** A batch is sized by its new rows, and the limits of a transaction also count the rows that it replaces.

**Fix.** An invalid batch is sent again in parts of 16 rows, which fit whatever they replace. The parts commit in order. Each has its own idempotency key and the last has
the batch's, so a resumed run finds the committed parts and does not overwrite later writes with them. Smaller batches for everyone would slow every import and
change the fingerprint of a run of c140838; halving would need a tree of keys.

**Test.** `write_targets::import_replaces_large_indexed_rows_in_parts_and_repeats_none` in `slotdb-cli`.

**Cost.** Such a batch takes up to 63 commits in a row, and its rows cannot exchange values of a unique index across parts. A batch that is invalid for another
reason commits the parts before the invalid row. A resumed run resolves one more key for each unfinished batch of a window. Not timed.
