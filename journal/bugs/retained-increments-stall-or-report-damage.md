# Increments with `--retain-days` stalled on MinIO, or called an intact backup damaged (6.4)

**Found by** a tester, a model: `leads/retained_increment_stalls_on_minio` and `leads/concurrent_increment_reports_damage`.

**Symptom.** A run retried its bulk delete for 20 s and warned. The loser of two concurrent runs advised a new prefix.

**Cause.** The replaced checkpoint was both obsolete and unused, so the request named it twice. The winner had deleted objects that the loser's listing expected.

**Fix.** Every bulk delete drops repeated paths. A run that fails before its publication reads the backup's floor again, and reports the other run if that has changed.

**Test.** `request_names_each_path_once`, `an_increment_that_loses_to_another_reports_no_damage`.

**Cost.** One GET after a failure.
