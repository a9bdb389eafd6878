# `promote` overstated the time for a repair

Found by a tester, a model.

**How it showed.** `promote` advised another run "within 45 s" to repair lost values. A run 35 s later was too late, and gave the same advice.

**Cause.** The nodes count the 45 s from the promotion, and the command had retried the old bucket for 20 s since.

**Fix.** The message counts from the promotion, and first names the remedy that always works. The loss after those 45 s is [still open](automatic-promotion-skips-repair.md).

**Test.** None, since only the wording changed.
