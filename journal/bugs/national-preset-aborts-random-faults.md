# The national preset could not run under random faults (6.9)

**Found by** a tester, a model: `slotdb bench onsale --preset national --fault random`.

**Symptom.** The run aborted at `kill-after-fold`.

**Cause.** That fault and `kill-after-direct-ack` write direct rows, and the preset's table of orders has a unique index, so it is not direct.

**Fix.** The campaign omits both for such a table, which has no direct rows to lose. Naming either is refused before the run.

**Test.** `the_national_preset_is_checked_in_a_fault_campaign`. One run of 45 s at scale 0.005 had 39 faults and no violation. Larger scales have not been run.

**Cost.** None.
