# HTTP accepted two kinds of null bound

Found by a tester, a model, on release 0.5.0.

**How it showed.** `"ceiling": null`, which `JSON.stringify` makes of NaN, meant no limit. `start=null` was the string "null", and a count omitted rows.

**Cause.** `floor` and `ceiling` were plain options, and a bound in a parameter is a string unless it looks like JSON.

**Fix.** Both are errors. The Node.js package still takes a `null` option as absent.

**Test.** `ignored_input::surplus_body_or_null_bound_changes_nothing`.
