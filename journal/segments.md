# Segments: the rules and their model

This entry records the safety rules of segments as `dev/slotdb-sim/tests/sim/segment_model.rs` checks them.

## Problem

A hold commits in about 53 ms because the log writes each byte about 14 times, and every order's value is in the log. Large orders therefore exhaust the leader's link and delay the holds.
In the design, the node that receives a write stores its value in a temporary object, a **segment**, and the log orders keys and **references**. Tables and the archive keep their values inline.

A segment's name starts with an estimate of log time, and it **expires** a fixed log time later. A **flush job** turns a range of committed batches into a run of tables and archive objects.
Route `direct` uses segments too. The logged record `unfolded_from` is the name time from which a successor must list them, or *closed*.

## Rules

| # | Rule | Counterexample without it | Planted bugs |
|---|---|---|---|
| 1 | A name has one content. A node forwards a reference only after its PUT has landed | The entry commits without its value | `ForwardBeforePut` |
| 2 | The sequencer checks the expiry against the batch's log time when it appends the entry | The segment is collected while the intent waits | `CheckExpiryOnArrival` |
| 3 | An entry refers only to its own intent's values, and only as row values. Any other value is loaded and logged inline | A reference is copied past its expiry, or a stored verdict hides one from the flush | `CopyReference`, `ReferenceInConflict` |
| 4 | Values are compared by their bytes. Forwarded index keys count only if they cover every index at the entry's position | A repeated insert is rejected, or a new index lacks a row | `CompareReferences`, `TrustStaleIndexKeys` |
| 5 | A job takes only committed batches, and builds a layer of its own | It flushes a discarded entry, or omits a row because of a write after its range | `FlushUncommitted`, `FlushSharedLayer` |
| 6 | Only the checkpointer derives anything from the parent checkpoint. A job drops removals only if its range starts at the parent | A deleted row returns, or a writer's record loses the preceding range | `DropRemovalByParent`, `MergeWritersInJob` |
| 7 | A checkpoint has consecutive ranges from its parent | The floor passes unflushed rows | `PublishAfterGap` |
| 8 | A segment is deleted only if the published floor's log time is past its expiry. For a direct one, the floor's `unfolded_from` must also be closed or after its time | It is deleted before its flush, before its reference commits, or before its fold | `CollectByLogHead`, `CollectAtEqualTime`, `CollectUnreferenced`, `CollectUnfolded` |
| 9 | A reference that the snapshot's checkpoint covers is read from that checkpoint. After a miss, the read is repeated at the same position on the newest checkpoint or its history. Without a newer checkpoint, a miss is damage | A read fails forever, or returns a later version or no row | `IgnoreOwnCheckpoint`, `ReadNewerCheckpoint`, `TreatMissAsAbsent` |
| 10 | The leader confirms a direct insert only if its entry refers to that same segment, and `unfolded_from` is at most the segment's time at every position from the committed one to that entry | The successor does not list an acknowledged insert | `ConfirmResentInsert`, `ConfirmByUncommittedRecord`, `ConfirmByCommittedRecord` |
| 11 | Unless the record is closed, a successor lists the direct segments from `unfolded_from`, and folds them before any other entry, expired ones inline | An abort precedes an acknowledged insert, or a raised record hides one | `AppendBeforeSearch`, `RaiseRecordBeforeSearch` |
| 12 | A purge finishes only once every segment that its first collection listed is gone | A segment whose name is ahead of log time keeps a purged value | `FinishPurgeByTime` |

## The model

It is abstract, and runs none of the product's code. It assumes what the log's model shows: only the live leader commits or confirms, and a takeover keeps every committed entry.
An entry is a batch, and each of up to two inserts has its own segment. Any step may be delayed forever, a leader may be replaced at any step, and log time may step at any entry.

In every state, each committed reference after the checkpoint has its segment, and the checkpoint equals the log with its values inline. Every snapshot reads the rows of its position,
and every verdict is the one that inline values give. An acknowledged direct insert has created its row, or its segment exists while the leader admits nothing else. No segment from before a purge outlives it.

No property fails, and each of the 24 planted bugs violates the expected one. The ordinary tests search 194,418 states. The long mode has two inserts, two name times and these bounds:

| Search | Entries | States |
|---|---|---|
| An insert and its resend | 4 | 481,675 |
| Two values for one key | 4 | 1,035,363 |
| Late PUTs, with a new index; with a purge | 3 | 1,223,673; 2,168,529 |
| Two parallel jobs | 3 | 709,145 |
| A direct insert, with an ordinary one; with another direct one; with its resend and its abort | 4 | 5,496,420; 11,410,696; 552,098 |

## Not checked

Zonal epochs, the terms of reservations and their order in a fold, several values in a segment, hashed keys, unique indexes, the bucket commands, limits of size, and liveness.
The real window and takeover are assumed, so an inherited batch is one that commits just before the takeover.

## Advice for the builder

- Rule 2 must also hold for entries that were prepared off the sequencer's thread, and for a candidate's intents that are evaluated again after a void claim. An inherited batch keeps its log time, so it needs no new check.
- Rule 9 needs the version of the row in a layer, to compare it with the checkpoint's position.
- Give the simulation these planted bugs too. The model shows that the rules suffice, not that the code follows them.
