# A damaged abort list failed a cut-over only after the whole copy

A lead of the `exports` tester, a model, without a script.

**Cause.** `check_sealable` did not read the abort list, which a seal replaces first. The cut-over used up its destination, and exited with 4 although the source was unchanged.

**Fix.** `check_sealable` prepares the same PUT as the seal, and does not send it.

**Test.** `a_damaged_abort_list_fails_a_cut_over_before_its_copy`.

**Cost.** One LIST and one GET for each check.
