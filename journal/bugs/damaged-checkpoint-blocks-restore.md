# A damaged newest checkpoint, `floor` or `database` prevented every restore

Found by the `exports` tester, a model: `exports/damaged_checkpoint_blocks_earlier_restore`. The manual's remedy for a damaged bucket is a restore and a seal, and both failed.

**Cause.** Only the floor and the newest checkpoint were used as the index of the history, although other objects hold the same states.

**Fix.**

| Damaged | Replacement | Evidence |
|---|---|---|
| A database's newest checkpoint | The previous number, also for a seal, a cut-over and the goal of a growing log | The hash chain runs from it through the slots to the floor's position |
| The same, after a merge or thinning | Listings of the archive and the checkpoints | The hash chain runs through the object between two heads of the parent |
| The same, with a new base of a purge or an expiry | A listed base of an unsettled generation. That of a purge starts the history as soon as it exists | The archive continues its head |
| An incremental backup's newest checkpoint | The next lower one, up to the end of its own archive | That archive is readable; a deleted backup's is not |
| `floor` | That of the highest checkpoint, which is published or which any node would publish next | It retains every listed checkpoint or [has its log](replaced-checkpoint-blocks-floor-fallback.md), and no archive object follows it, or the slots lead to it from its parent |
| `database` | None; a restore only compares it with `--database-id` | |

**No fix is possible** for the only checkpoint of a full backup or of a restored database. It alone has the catalog and the order of the table objects, and a copy has no log
from position 0 to derive them from. The error names the object and the remedies.

**Still refused, with the object and a remedy.**

- The later positions of an incremental backup. Their log may exist, but only the damaged checkpoint says which archive objects were published and where the backup ends.
  An interrupted run's objects can hold zonal entries that the source has discarded.
- A seal with a damaged `floor` or `database`. No node starts there, so stopping the nodes replaces it.
- A damaged `floor` of a backup that also has the checkpoint of an interrupted or losing run, unless the highest retains the others or has their log.
- The [partly archived history](damaged-checkpoint-blocks-history-of-earlier-format.md) of format 1 or 2.
- Damage that makes the object's version newer than this release's and changes other bytes too. A later release may have written it. Damage of [the version alone](damaged-version-reads-as-newer-format.md) is recognized.

**Failed attempt.** The first fix used the parent's history as it was. That names the objects that the damaged checkpoint has merged or thinned, and it had to refuse any unfinished purge.

**Tests.** `damaged_checkpoint.rs` in `slotdb-store`. In `slotdb-cli`, `a_database_with_a_damaged_id_is_restored_unless_the_id_is_needed` and
`a_cut_over_with_a_damaged_floor_names_the_restore_that_succeeds`.

**Cost.** One more GET for an intact source. The fallback reads the slots of one checkpoint again for each pass, and lists two directories for an earlier position.
