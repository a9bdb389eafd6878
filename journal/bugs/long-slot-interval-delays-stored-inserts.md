# Stored inserts were visible late with a long slot interval

Found by the `zonal` and `core_fixes` testers, both models, with `--slot-interval-ms` 3000 and 2000; no script.

**Cause.** The path closed only after a late verdict, and opened again 2 s later. Each time it acknowledged inserts that then waited for the next slot.

**Fix.** A leader reserves no key if its longest wait for a slot is over half of the 800 ms that a fold may take. Those inserts wait for their verdicts.

**Test.** `insert_is_acknowledged_only_if_the_slot_interval_lets_others_see_it_within_a_second`.

**Cost.** Above 400 ms, route `direct` is as slow as route `log`.
