# `IS NOT DISTINCT FROM` changed the other keys of a join

Found by a tester, a model (3.5).

**How it showed.** Beside a join on `IS NOT DISTINCT FROM`, `=` matched NULL with NULL, or the null-safe key did not.

**Cause.** `eliminate_cross_join` merges all inner joins, and rebuilds them with the top one's rule for NULL.

**Fix.** The conditions stay expressions until the order of the joins is chosen. `IS NOT DISTINCT FROM` is a key only of a join without `=`, and otherwise its filter.

**Test.** `test_planner.py`, "null-safe join beside a join", which failed on 0.5.0.

**Cost.** None measured.
