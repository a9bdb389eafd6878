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

## Not built

- **Repairing the history**, by the second option above: `known_issue_late_copy_of_a_lost_segment_repairs_the_history`. It also loses a value that was overwritten before its writer returned, and a sealed database takes no late copy.
- **Repairing a mirror from the primary's tables**, after a purge or the retention has given up the history. The mirror then records the loss, and its status and `promote` say so: `known_issue_primary_repairs_a_segment_of_the_mirror_after_a_purge`.
- **Reading a mirror's log or tables.** The primary reads only a synchronous mirror's copy of a segment. A `stale` read of the mirror's nodes returns any other value that it has.
