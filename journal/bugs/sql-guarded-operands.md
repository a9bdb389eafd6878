# A guard did not protect the other operand of AND or OR

Found by a tester, a model, who also found that `ABORT` was a syntax error. The dialect now parses it as `ROLLBACK`.

**How it showed.** `SELECT code ~ '^[0-9]+$' AND code::int > 1` failed on a code that is no number.

**Cause.** Only conditions were rewritten to `CASE`, since there false and NULL are the same.

**Fix.** Every other `AND` or `OR` with an operand that can fail becomes `CASE WHEN <the earlier operands decide> THEN <that value> ELSE <the expression> END`.

**Test.** The cases "guarded" of `test_planner.py`, and `test_dialect.py`.

**Cost.** The guards are evaluated twice.

**Open.** No guard protects a subquery: one without outer columns runs before the statement, and a correlated one is a join, whose keys are computed for every row.

**A regression of that fix**, found by a second tester, a model. The guards were copied at each level, so 10 levels of `(x) IS TRUE AND g + 1 > 2` took 13 s in a debug build; 16 levels now take 0.1 s.
A guard that has more than half of the nodes is now written once, as `CASE guard WHEN false ... WHEN true ... ELSE`, and the smaller rest twice. That bounds the growth by the square of the size.
Tests: `test_a_plan_grows_linearly_with_the_depth_of_an_expression` and `test_a_large_guard_keeps_three_valued_logic`.
