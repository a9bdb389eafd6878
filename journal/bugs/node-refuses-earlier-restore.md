# A node called a restore of format 1 or 2 a backup

**Found by** the `copy_fixes` tester, a model: `copy_fixes/node_refuses_earlier_restore`.

**Symptom.** A node refused a database that `restore` of format 1 or 2 had written without a position, and on which no node had run, with "holds a
backup". Nothing was lost.

**Cause.** In those releases that `restore` called the function of `backup`, with the same arguments, and both then created the id in the same
way. No object tells them apart, so no node can both [refuse the backup](node-changes-earlier-backup.md) and open the restore.

**Fix.** The node still refuses both: serving a backup changes it for good, and a refusal costs one more `restore`. The error, the manual and the
upgrade steps now name both cases and that remedy. The tester's script, which expects the node to start, therefore still fails.

**Test.** `a_node_refuses_a_backup_of_an_earlier_format` checks the message.

**Cost.** None at run time.
