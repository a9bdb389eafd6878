# The probe took any status 400 for an enforced checksum

Bug 1.12. Found by two testers, both models. Scripts: `reports/probe_takes_any_400_for_checksum`, `stores/backup_fails_on_object_lock_bucket`.

**How it showed.** A store that checks only `Content-MD5` answered the damaged PUT with `ExpiredToken`. The node kept to SHA-256, acknowledged a damaged slot, and could not restart.
A bucket with Object Lock refuses every PUT without `Content-MD5`, which passed the probe too, and then failed the backup.

**Cause.** The probe had no control: it never showed that the damage was the reason for the refusal.

**Fix.** An intact PUT with the same headers goes beside the damaged one. If the store refuses it with status 400, the probe tries `Content-MD5`, and otherwise fails with the store's error.
A refusal counts at once if its code names a checksum. Any other code must come four times in a row, each time beside an intact PUT that succeeds.

**Wrong guess.** That the intact PUT is enough. One unrelated 400 can hit only the damaged request, as it does in the script. Accepting only known codes would refuse the stores that have others, since they differ.

**Tests.** In `probe_tests.rs`: `unrelated_refusal_of_a_damaged_upload_is_not_taken_for_an_enforced_checksum`, `store_that_refuses_intact_uploads_too_fails_with_its_own_error`, `bucket_with_object_lock_gets_md5`.

**Cost.** One more PUT and DELETE for each probe. A node sends them in its existing round trips, and a command waits for the DELETE. A store with an unknown code takes six more round trips.
A node still refuses a bucket with Object Lock, since its other checks start before the checksum is selected.
