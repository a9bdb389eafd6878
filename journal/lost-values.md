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

## Not built

- **Replacing a marker by a late copy.** Tables and the archive are immutable, so it would be a new write with a new version, and would not repair the history. A writer whose machine is silent for 45 s, or that the checkpointer has never known, therefore counts as dead.
- **Reading a mirror's log or tables.** The primary reads only a synchronous mirror's copy of a segment. A `stale` read of the mirror's nodes returns any other value that it has.
