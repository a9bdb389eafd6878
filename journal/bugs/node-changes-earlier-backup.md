# A node started on a backup of format 1 or 2

**Found by** the `limits` tester, a model: `limits/node_changes_earlier_backup`.

**Symptom.** A node served the backup, and a deletion through it changed what the backup restored.

**Cause.** Only the marker of format 3 identified a backup.

**Fix.** Only a copy writes a lease without a holder. A restore's names slot 0, and that of an earlier backup names the end of its slots, so
a node refuses the second. It also refuses a backup that has lost its marker, by an archive that continues past the checkpoint. An earlier
backup without any slot, of a database that never had a leader, has the same objects as a restore and still opens.

**Rejected.** Refusing every lease without a holder of an earlier format: a database that such a release restored must still open.

**Test.** `a_node_refuses_a_backup_of_an_earlier_format`, `a_backup_that_has_lost_its_marker_is_recognized_by_its_archive`.

**Cost.** One GET beside the start-up probe, and four more if no node has held the lease; not timed.
