# `--retain-days` kept a deleted value for three times as long

Found by a tester, a model, on release 0.5.0.

**How it showed.** With daily runs and `--retain-days 8`, a value that was deleted on day 1 was in the backup on day 24.

**Cause.** The 16th archive object was merged with all earlier ones, across the backup's checkpoints, and only whole objects expire.

**Fix.** With a retention, no merge joins the object that holds a checkpoint's next entry to earlier ones. The checkpoints' own positions would not do as boundaries, since in a backup they lie inside the object of one run.

**Test.** `increment::a_retention_leaves_no_merged_object_with_entries_of_earlier_runs`.

**Cost.** About one more archive object for each checkpoint. An object that 0.5.0 has merged stays until its end expires.
