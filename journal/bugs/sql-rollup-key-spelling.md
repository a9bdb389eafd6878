# With `ROLLUP`, a key in another spelling got the wrong NULLs

Found by a model in the new planner, and again by a tester, a model, after the first fix.

**How it showed.** With `ROLLUP (k, k % 2)`, the output `mod(k, 2)` was NULL in a subtotal. With `ROLLUP (k, k = 1)`, `k IN (1)` was not. PostgreSQL does the opposite in both.

**Cause.** If other keys can compute a key, the result depends on whether its parser takes two spellings for one expression. The first fix compared only casts.

**Fix.** Synonyms stay distinct until they are bound, and a part that binds to a key must be spelled as that key. A condition on other keys, and a copy of one, are refused as keys.

**Test.** `test_a_refusal_names_the_form`, whose three cases failed before the second fix.

**Folded keys.** PostgreSQL 15 also merges keys that become equal when it folds constants and negations, and then sorts by one of them, so a subtotal's NULL lands out of order.
Five of eight such pairs gave another order than ours. Ours follows the standard, but the promise is PostgreSQL's result or an error. A key that it may fold is now refused beside another key of one of its columns:
`test_rollup_refuses_keys_that_postgresql_folds_into_one`.

**Cost.** Those rare forms are refused.
