# While lease PUTs failed, the loss of any number of final slots was undetected

Found by the `limits` tester, a model: `limits/lost_log_suffix_is_undetected`.

**Symptom.** Lease PUTs failed for 4 s, all nodes were killed, and the store lost the slots of that time. A node served none of the rows, and `verify` passed.

**Cause.** Past the newest checkpoint, only the lease recorded how far the log reached.

**Fix.** The leader also writes its resume slot to the object `resume-slot`, once a second while the log grows, and readers take the higher of the two.
It is written whatever happens to the lease, so it also covers a lease that is damaged, deleted, or lowered by a late PUT. Writing it only after a failed
renewal would cover none of those. Earlier releases ignore the object, and it has the lease's encoding.

**What no fix can detect.** Let the store lose every object that was written after some moment, and let all nodes stop. The bucket then equals that of a crash at
that moment, which must open. So a loss is detectable only if a record that was written after the slot survives it.

- To cover the last second, each acknowledgement would have to wait for a second PUT. That doubles the latency, and the store can lose that object too.
- To cover a failure of both records, commits would have to stop while neither can be written. That trades a certain outage for the detection of a loss that
  needs a store that refuses two particular names and also loses confirmed objects. The newest checkpoint still bounds that case.

**Tests.** `leader_without_lease_renewals_records_its_resume_slot_once_the_store_answers` and `either_record_shows_that_the_last_slot_is_missing`.

**Cost.** At most one more PUT a second while there are writes, and one more GET for each start and each scan of the log. No commit waits for it. It was not timed.
