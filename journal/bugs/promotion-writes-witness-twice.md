# A promotion wrote the witness twice in a second (6.8)

**Found by** a tester, a model: `reports/promotion_exceeds_key_write_limit`.

**Symptom.** On the profile `gcs`, a promotion without loss got a 429 and waited 1 s.

**Cause.** It raised the witness, claimed the log, and then added the fork to the same object.

**Fix.** From cluster version 6 the fork goes to the object `fork`. At version 5 it still goes to the witness, where the commands of release 0.5.0 look for it.

**Test.** `promotion_without_loss_writes_the_witness_once`.

**Cost.** One more object, and one more GET for a repeated `promote` and for `lost-writes`.

**Rejected.** Waiting out the second, which would delay every failover on every store. Recording the fork after the log continues: an interrupted promoter would leave it unknown for good.
