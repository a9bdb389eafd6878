# A second reading of the changed tests after 0.5.0

A reader, a model that wrote none of the changes, read every existing test, oracle and CI script that changed up to `0e60345a`, and ran nothing. Of 43 groups, 16 were as strict or stricter, 17 had asserted a bug, and 10 were weaker.

| Weaker check | Repair |
|---|---|
| The expected failure about links of 0.4.0 was deleted instead of made to pass | Both of its cases are a passing test |
| The mirror's oracle skipped early slots in every ending, and the reports of any other mirror | It exempts only a replaced mirror |
| The draw of the automatic failover's scenario was changed to reach a floor of coverage. That was the wrong repair for a count of 3 in 40, against a floor of 4 | The draw is restored, and the floor applies to 40 further runs with a forced pause |
| The model's second promoter no longer wrote, and a planted bug was gone | Both are restored |
| A test of mirrored segments had a longer layer age | It is a parameter again |
| `.ci/upgrade` lost the Python and Node.js clients of 0.4.0, and two of its modes | The clients are back. All three modes run with 0.5.0, and one with 0.4.0 |
| The comparison with PostgreSQL skips its error "more than one row" | Not repaired. It applies only to random statements, whose errors can depend on the order of evaluation |
| A `stale` read needs a node that was current within 4 s | None: it is [the fix of a leak](bugs/stale-read-skips-purge-and-token-checks.md) |

[A later reading](review-of-speed-tests-0.6.md) covers the repairs `e7ded997`, `f7009fb9` and `3533f28d`. No second reader has seen the others, or the tests that changed later: those of the box office, of request connections, of a drained follower's takeover and of held GETs.
