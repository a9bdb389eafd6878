# The simulated race of a removal and a promotion rarely ended in a promotion

Found by a run of the simulation's tests. It is a defect of a test.

**How it showed.** `removal_and_promotion_exclude_each_other` failed its coverage check: 3 of its 40 runs had a promotion, and it requires a tenth. No run broke a promise.

**Cause.** The two commands start at most 40 ms apart, and the promotion won 24 of 200 seeds. At that rate, about one in four changes of the random draws fails the check.

**Fix.** The 40 runs are unchanged. In 40 more, the promotion starts first by up to 400 ms. Of all 80, 21 have a promotion. The test takes twice as long.
