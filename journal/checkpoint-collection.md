# Publishing checkpoints and collecting garbage without clocks

The sections on naming and on tables describe the design before checkpoints were thinned. [history-archive.md](history-archive.md) says what changed.

## Problem

Any node may believe that it has checkpoint duty, and may pause between any two requests for any
time. Object stores have no conditional DELETE. A deletion must therefore be justified by a fact that
can never become false again, and deleting a name makes it creatable by a stale process.

The options below were compared by reasoning, not by measurement. The chosen one is tested by pausing
or killing a checkpointer and collector before each of its requests
(`crates/slotdb-store/tests/store/protocol.rs`) and by the simulation.

## Naming checkpoints

| Option | Result |
|---|---|
| By position | Two writers can publish positions 100 and 101 from the same parent. The second still uses tables that the first has compacted away, so "absent from a checkpoint" no longer implies "absent from all later ones" |
| By position, requiring the floor to name the parent | An unpublished object at position `P` from an older parent blocks every writer of `P`, and deleting it races with its re-creation |
| Random names, with the retained list in each checkpoint | Safe, but a week of retention puts 120,000 entries in every checkpoint |
| **Consecutive numbers** | Create-only decides who derives `n + 1` from `n`. A writer that finds the object publishes it for its dead author. History is a search over numbers, with no listing |

With numbers, a stale writer can create a deleted number again. That stray holds a committed state,
so a reader may use it, and at worst misses a table. A collector must not use it, since it lists the
tables of another lineage. The writer therefore reads the oldest retained checkpoint *before* its
`If-Match` on the floor. Success proves that the floor did not move, so nothing it read was a stray.

## Which tables are garbage

| Option | Result |
|---|---|
| SlateDB's collector | It compares the time in a table's ULID with a minimum age of 5 minutes, the oldest running compaction and the newest L0 table. It also rejects a new L0 table whose clock is behind the manifest's. That is careful, but it rests on several machines' clocks, and it lists the bucket when idle |
| Each checkpoint lists the tables that it dropped | Misses the uploads of crashed and stale writers, and leaks if the collector dies after the floor has moved |
| A name with the checkpoint number at upload, dead when old and unlisted | Wrong for a compaction that outlasts the retention: its first outputs look old before they are published |
| **The same, with a bound in each checkpoint** | `settled_below` stays at the generation of the oldest running compaction. One listing and one checkpoint identify all garbage |

`check_generations` refuses to publish a table below the parent's bound. A mistake in the engine's
bookkeeping thus fails a checkpoint instead of losing a table.

## Deleting slots but not fences

A GET of each slot would add 250 requests a second. Walking the claims gives each epoch's range, but
not which slots at its end are fences. A listing has the sizes, and a fence is the only slot of 20
bytes. A late DELETE can hit a fence that a stale candidate wrote after the slot was first deleted.
That fence is below the floor, so its author fails its floor check and never relied on it.

Fences accumulate, about 40 for each takeover, so the listing starts at `collected_below`, which
each checkpoint carries forward. One checkpoint in 1,024 starts from 0 to find late PUTs of stale
leaders. The listing stops after 32 ascending names past the floor. S3 Express lists without order and
is read to its end, fences included.

## A resume slot that moves backwards

Two nodes can seal positions 100 and 101 with resume slots 50 and 45, if the second knows of fewer
landed slots. The floor would pass the later checkpoint when the earlier one became the oldest. A
checkpoint now keeps its parent's resume slot when that is higher.

## Backups of a live database

A pin that stops collection would need either a clock to expire it or an operator to remove it after
a crash. A backup instead copies what disappears first: the inbox, the log, then tables from newest to
oldest. If it loses the race it starts from the newest checkpoint and keeps the tables that it has.
A restore to a fixed position cannot do that, and fails with the oldest readable position.

## Erasure behind a compaction of many steps

One of 100,000 zonal seeds (376760) failed the erasure check after 466 s. Collection was not the cause: the
named checkpoint was 7 s old. The seed has steps of 1,200 bytes and 7 runs with 26 KB of tables, so
one compaction took about 50 steps, one in each 10 s, and ended about 510 s after the last write. The check
allowed no time for the compaction itself, which the documented bound excludes.

| Option | Result |
|---|---|
| Start the next step without waiting for `reclaim_interval_ms` | Idle checkpoints are 5 s apart, so twice the steps fail again. The wait is negligible for real steps of 8 GiB |
| A longer timeout, or larger steps in the simulation | Weakens the check for every seed, or loses the coverage of steps |
| **Exclude the time between steps that reach a higher key** | At most 20 s each. A stalled or repeating compaction still fails, and tables that fit in one step keep the 466 s |
