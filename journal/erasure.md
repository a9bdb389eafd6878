# Erasure: copies of a row outside its table

## Problem

Two deleted values were found in the bucket long after the documented limit. The expiry entry of an indexed row listed the row's index keys, and a drop of the table or the index left
it until the expiry, which may be years away. And conflicts held whole rows and were never removed.

A search of every stored type for the same kind found three more:

- The error of a failed unique build quoted the duplicate values. It is in the catalog, and a range check on that index copied it into writer and idempotency records.
- The expiry entries of a dropped table kept its row keys.
- The range tombstone of the expiry queue could end at a row key, until the next expiry.

The first and last keys, samples and block bounds of a table object describe only its own entries, and go with it. A payload hash is no copy. Row keys remain in verdicts, which must name the row that failed.

## Index entries of an expired row

| Option | Result |
|---|---|
| Keep the list, and clean it after each drop | Not built: every later change to indexes would have to remember the copy |
| A second, time-ordered entry in each index's own keyspace | Not built: one more effect for each index in every hold |
| Compaction drops expired index entries | Not built: it is possible now that a range check reads an entry's expiry, and would save the logged removals. But compaction would need to know the index keyspaces and the oldest position that a check may name |
| **Read the row** | Chosen. It deletes code, and an indexed hold logs its index keys once and not twice |

The cost is a GET for each uncached block of expiring indexed rows, and another for a unique entry. At 128 reads of 20 ms that is 6,400 blocks/s, by calculation. An expired row is invisible meanwhile.

## Records that belong to no table

Conflicts are ordered by position and expiries by time, so no range tombstone covers those of one table. Keying conflicts by table would have needed a merge of up to 1,024 scans for the list,
and would not have cleaned the stored ones. So the list filters by the catalog, and the checkpoint's sweep removes the records, by one rule that also covers the upgrade.
The cost is a read of both keyspaces after each drop of a table.

The sweep used to advance only when something else caused a checkpoint, so it could stall on an idle database. It now asks for the next checkpoint.

An acknowledged direct insert whose table is gone at its fold used to become a conflict, which nothing could have removed. It now leaves only its verdict: had it been folded earlier, the drop would have removed it too.

## Purging on demand

With seven days of history, a deleted value outlives any useful bound, so a command must remove it at once. A value lives in the archive, in slots, in the older runs of
every retained checkpoint, in conflicts, in verdicts (its key) and in disk caches. The options were compared by reasoning.

| Option | Result |
|---|---|
| The command works on the bucket, as `restore` does | It would race the checkpointer for the chain of checkpoints, and no node would learn of it |
| Log the purge, compact, and start the history at the first clean checkpoint | One rewrite, but it gives up the history between the purge's position and the end of the compaction. That defeats `--before-position`, and ends lagging watches |
| Clean every retained checkpoint | Up to 40 rewrites of the database |
| **Log the purge, compact, and write one base at its position** | Two rewrites, and exactly the requested history remains. The stage is in the checkpoint, so any writer continues it |

Three mistakes were found while building it:

- The base's intermediate tables first had one generation for each step of its replay. A long replay outran the chain of checkpoints, and those tables, which hold
  purged values, would have been collected only after the purge had finished. They now share one generation, and the last stage waits until that is settled.
- A collector that skipped a missing retained checkpoint could delete tables that a base shares with it. It now fails, and the next collection succeeds.
- A slot above the floor repeats earlier batches, so the floor must pass a batch after the first clean checkpoint.

A review found two more, each shown by a test:

- A later purge restarted the running one. With a purge in every checkpoint, none of 200 finished, and no history expired meanwhile. A later one now waits,
  unless the running one has failed to write its base: the later one may not need the damaged object. The sweep restarted its passes likewise, and now finishes them.
- No roots of the archive were combined during a purge, so each checkpoint grew by one (76 after 70 checkpoints) and the first one afterwards combined them all. Only those
  up to the purge's position are now left alone.

A conflict holds a value that was never applied, and nothing says whether its owner wants it gone, so a purge removes all of them up to its position.

## Text in metadata, after 0.4.0

A tester found a customer's id in the field path of a stored rejection after a purge. The two earlier searches had looked for row values and row keys. This one listed every stored
field that can hold a string or bytes, and `crates/slotdb-store/tests/store/user_text.rs` puts a marker in each position of a request.

| Copy | Remedy |
|---|---|
| The field path of a rejection | Emptied |
| The name of a dropped table or index in a rejection | A placeholder. The empty name was taken: it marks a used key. A name that exists stays, since named tokens are checked against it |
| The names in the catalog's drop history, and the record of the last drop | Hashed, and removed. Forgetting the drops would have ended the wait for a dropped direct table's inbox, and moved the sweep's coverage backwards |
| A keyed repeat between the purge's entry and the sweep logged the whole first verdict again | The sequencer erases what it repeats |
| The cursor of an index build was a row key, also that of a removal which no compaction had reached | It follows only a row that is live at its entry, and a purge resets it |
| The expiries' range tombstone likewise, also in the base and in its own keyspace | It ends only after a row that its entry expires, and the base cuts it to the time |

The test's own search had skipped checkpoint objects, where three of these were. The erasing functions now name every field and variant, so a new one does not compile without a rule.

Nothing was found in conflicts, failed builds' messages, abort lists, archive spans, or the bounds and samples of tables.
A purge at an earlier position cannot rewrite the entries after that position, so a repeat or a cursor that was logged before the command stays with them.
