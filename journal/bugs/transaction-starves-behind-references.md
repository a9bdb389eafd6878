# A transaction starved behind writes of values in segments (5.6)

Found by a tester, a model: `segments/range_deletion_starves_behind_segment_inserts`, `segments/field_checks_starve_behind_segment_puts`.

**How it showed.** A range deletion of an indexed table, or 5,000 field checks, did not commit beside 3,000 writes of 4 kB a second.

**Cause.** During each load, other writes logged new references. Only a row that had been replaced was then logged inline, which protects neither the transaction's other rows nor a new key in its range.

**Fix.** When an attempt needs another stored value after a complete load, every row that the transaction checks or writes, and every range that it deletes, is logged inline for 10 s.
Doing that for whole tables would be simpler, but one contended update would move all orders into the log.

**Wrong guess.** The first fix passed its unit tests, but two of three deletions of the reproduction still failed. A worker evaluates a large transaction on a copy of the sequencer, whose loads marked nothing.

**Tests.** `large_range_deletion_finishes_although_each_load_is_followed_by_a_new_reference_in_its_range`, `field_checks_finish_although_each_load_is_followed_by_a_put_of_another_checked_row`, `a_range_deletion_finishes_although_each_load_is_followed_by_a_new_row_in_its_range`.

**Cost.** For those 10 s, each write of such a row takes a load on the leader, and its value enters the log.
