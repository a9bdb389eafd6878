# A value of which no copy exists

**Problem.** A checkpoint has every value inline, so one lost segment stopped all checkpoints, and with them collection and purges. An indexed row of it stopped every expiry, and a restore could not pass its entry.
Three reproductions on real processes showed it; see [the bug](bugs/lost-segment-stops-everything.md).

## What replaces the value

| Option | Result |
|---|---|
| Omit the row | It reads as absent, and a sold seat is sold again. The model finds it as `DropLostRow` |
| Skip only references that a later entry replaces | Reads of the past need those too, and a live row still stops everything |
| A third variant of `Value` | The compiler would find each use, but the type is public in three clients, and a block's bytes are the wire encoding |
| **A JSON value that starts with `ff`** | Tables, the archive, jobs, backups and the mirror carry it unchanged. Each way out needs a check: get, scan, index scan, page cache, watch, rejection, evaluation, index build and `log` |

The marker is padded to the size of the lost value. The first sketch had a short one. An insert compares sizes before bytes, so it would have been rejected as different without anyone knowing that.
A block records whether it has a marker, so a scan tests one flag for each block.

## Who decides

Only a checkpoint records a loss, so all nodes agree, and no log entry is needed. A collected segment looks like a lost one, but then the checkpointer's parent is stale and its floor is refused.

No test can tell a dead writer from a paused one, so there is a timeout. It is 45 s, because checkpoint duty moves after 60 s and the next node would start again. An interval between two misses counts for at most a quarter, so a paused checkpointer does not skip it.
A writer that is still a member and does not answer holds the checkpoint for as long as that lasts.

A command on the bucket cannot ask the nodes. It waits for their next checkpoint, and for 45 s if there is none, once for all segments.
That alone was wrong for a running source: on real processes `mirror add` gave up 1 s before the nodes decided, so a writer that returned in between would have saved the value only for the source. While the lease changes, it waits three times as long.

## Index entries

A delete computes a row's entries from its value.

| Option | Result |
|---|---|
| Leave them | A count by index reads no row, and would be wrong |
| Copy them into the marker from the row's log entry | It lacks those of an index that was built later |
| **Scan each index of the table** | Always complete, and it needs no decision, so expiries do not wait for the timeout. It costs one scan for each transaction or chunk of expiries. Not timed on a large index |

## What a tester found next

A tester, a model, found three ways in which the first version lost a value that still had a copy.

| Case | Response |
|---|---|
| A sealed database writes no checkpoint, so a restore gave up values that a running node had | The writer stores its unflushed segments again if a listing lacks them. A listing shows no flipped bit |
| A mirror marked values that its primary had, and no command showed it | The writer repairs the mirror's segment in the same way. If it cannot, the checkpoint records the loss, `mirror status` shows an error, `verify` names the rows, and `promote` needs `--accept-loss`. Stopping the mirror's checkpoints instead would also stop them if both regions lost the segment |
| A writer that is paused for 55 s has left the members, and returns to a marker | Each node remembers the addresses of members. A former member is asked too, and no timeout ends while its port accepts connections. The kernel does that for a paused process, and refuses for a dead one |

## A copy that returns after the marker

The first version did not use one, since tables and the archive are immutable. That [lost values which 0.5.0 kept](bugs/late-copy-is-evicted.md). The options were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| Record no loss until the writer is known to be dead | A lost machine never shows that, so checkpoints stop as in 0.5.0, until an operator runs a new command |
| Store the segment again, keep it, and resolve markers on each read | It alone repairs the history. But every cache of blocks needs an invalidation, backups and mirrors need the kept segments, and a purge must rewrite each table with a marker before it may delete a segment that also has erased values |
| A checkpoint writes the value under the old version | The state no longer follows from the log, so a purge's base, an incremental backup and a mirror keep the marker |
| **A transaction that checks the marker's version and replaces the value** | Indexes, expiry, watches, backups, the mirror and purges need no new rule. The row gets a new version, and earlier positions keep the marker |

- The marker now has the value's location, with its block's checksum. It fits, since a node puts no value under 256 bytes in a segment. The tiny values of `--segments all` are not recovered.
- The first sketch found the rows in the archive, which a purge gives up. The node scans the tables that are new since its last checkpoint instead.
- `value_loss` stays set for good, so it cannot trigger that scan. The checkpoint has the expiry of the last lost segment, and a node scans only if that is not before its previous checkpoint.
- The wait of 45 s and the probe of former writers stay: a copy that arrives before the marker also saves the history.

## A recovery is no write

The transaction above [repeated the put in a watch](bugs/recovery-repeats-write-in-watch.md). The options were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| Deliver it with a flag | Clients of 0.5.0 cannot see one, and every consumer needs new code |
| Hide a write that has a new version | A view keeps the old version, so each of its version checks fails for good |
| Put the old position in the entry's origin | No new encoding, but layers and flushes would read the origin for every row, and an entry could recover only one transaction |
| **A kind of value that has the row's version** | It is one more arm where an effect becomes a record. The state still follows from the log. Index entries and the expiry stay, so a recovery scans no index |

- A version no longer shows the last effect on a key. An index build skips a row that was written after its snapshot, since that write has added the entry. A recovery adds none, so the build now compares versions for uncommitted writes too.
- The leader accepts a value over a marker of its size, or over equal bytes: it may not have loaded the marker's checkpoint, and then reads its own copy.
- A range check in flight across a recovery fails, and its closure runs again.

A hidden recovery would leave a watch that had stopped at the marker without the value for good. The unchanged version solves that: a marker of key K and version P has the value of the current row K, if that has version P.
Reads of history therefore look each marker up in the newest checkpoint. A replay or an index may have been cached with a marker, so the first such error after each checkpoint evicts them, and the read is repeated.

## A mirror's segment

The primary collects its own segment seconds after its checkpoint, and its archive has no value of a rejected write, so it cannot rebuild the blocks.

| Option | Result |
|---|---|
| The primary keeps segments until the mirror's checkpoint | Unbounded for a mirror without nodes, and it delays purges |
| The primary rewrites the rows that the mirror has marked | A fault of the mirror would change versions in the primary, and the mirror has lost the value meanwhile |
| The leader reads the mirror's segments whenever its checkpoint is late | An overloaded mirror would have its whole backlog read across regions, repeatedly |
| **On request, the leader overwrites the segment with the values by location** | The object keeps its name, so collection and purges cover it. It costs a GET every 5 s while the mirror's checkpoint stands still |

The mirror waits for a silent primary without a limit, which is harmless since its log does not grow then. The first version took the role of the newest layer as the end of that wait. A promoted database without writes may seal no layer, so it reads the witness.
`promote` checks the values after its claim, since a check before it would add the whole tail to the failover. So it reports a loss and cannot refuse it.

## A repair after a purge

A row of the primary's oldest checkpoint that still has the reference's position as its version has the value. Any other was replaced before the history starts, so nobody may read it.

| Option for such a value | Result |
|---|---|
| Leave the segment unrepaired | One deleted row would lose the current rows beside it |
| Write filler bytes | A read of the mirror's past would return them |
| **Write a marker** | Only the history that the mirror is about to give up has it. The primary checks that the mirror's log has the replacing entry |

`Overwrite` lets a paused repair land after the purge, and so does create-only, since the collector has deleted the object. A PUT by `If-Match` needs an object, hence the placeholder.
The model shows that the check must follow the placeholder, and that two repairs need different placeholders, because equal bytes have equal versions. A store that ignores `If-Match` on an absent object keeps the late PUT until the next collection.

## A promotion beside a flush

The model took a flush and its checkpoint as one step. So it omitted a flush that gives up a segment just before `promote` repairs it, and is published after that has read the checkpoint: [`promote` reported no loss](bugs/promotion-overtakes-lost-values.md).
The options were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| `promote` always waits for a checkpoint of the fork | A mirror without nodes never writes one, and a paused node looks like none |
| `promote` publishes a checkpoint itself, to fail the flush's PUT of the floor | It would have to flush and archive the whole tail, beside nodes that already serve |
| Wait only if `repair-request` exists | A node that makes the repair deletes it, also after the flush has given up |
| A notice at the first miss | Each mirror that was ever repaired would need a running node for a result |
| **A notice after the timeout, before the read that gives the marker** | Each side writes and then reads what the other writes, so one of them sees the other. A loss is recorded one attempt later, and `promote` makes one more GET |

## Not built

- **The history of a row that is overwritten**, before or after its recovery: `known_issue_late_copy_of_a_lost_segment_repairs_the_history_of_an_overwritten_row`. Logging the old values of changed rows would put them after a purge that has erased them, and the late node cannot know which it has.
  For a row that changes after its recovery the archive has the value, but finding it takes a scan of the table's history for each marker, without an end if there was no recovery.
- **A restore to a position before the recovery** copies tables as they are, so it keeps the marker, and exits with 4.
- **A late copy in a sealed database.** Nothing can be logged after a seal, and a cut-over has usually copied the marker by then. The node would have to write to the successor, for which it has no address and no token.
- **A recovery of a promoted mirror from its old primary.** A node knows its late copies when it loads the checkpoint with the marker. The old bucket may return after any number of restarts, and merges have mixed the markers into every table by then.
  So each start would scan all tables and poll that bucket for good, or the checkpoint needs a list of the lost rows. That was only compared by reading.
- **Reading a mirror's log or tables.** The primary reads only a synchronous mirror's copy of a segment. A `stale` read of the mirror's nodes returns any other value that it has.
