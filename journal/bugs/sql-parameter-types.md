# A parameter got another type than in PostgreSQL

Found by a tester, a model.

**How it showed.** `count(*) FILTER (WHERE ts < $1) ... WHERE d <= $1` dropped the time of an undeclared `$1`. Through asyncpg, `SELECT $1::numeric ... WHERE seats >= $1` turned 7.5 into 7.

**Cause.** The first use decides the type. The binder reads `WHERE` before the select list, and subqueries before other terms. It also ignored the declared types of the other parameters.

**Fix.** `engine/parameters.rs`. The binder gets the declared types, and reports the type that each use of another parameter implies. If they agree, the order does not matter.
Otherwise the first use in PostgreSQL's order is found in the syntax. Its cast decides, or it is bound as a parameter of its own. If that fails, so does the statement.

| Option | Why not |
|---|---|
| An error whenever two uses disagree | It refuses `$1::int IS NULL OR seats = $1`, the usual optional filter. Not built |
| Binding in PostgreSQL's order | Each clause needs the plan of the one that runs before it. Not built |
| A number for each use | `GROUP BY n / $1` would no longer match the select list. Not built |

**Test.** `test_parameters.py`. Its generator and 8 of its cases failed before the fix.

**Cost.** One more binding for each parameter whose uses disagree, and one fewer if all are declared. A parameter that is first used as text and then as a date fails, as in PostgreSQL; it used to run.
Some statements that PostgreSQL rejects for a parameter's type still run, such as `$1 IS NULL OR name = $1`, and a declared text still gets the type of its context.

**Regressions of that fix**, found by a second tester, a model. One conflict made every repeated parameter be bound alone. That refused `date_trunc($1, ts) ... WHERE $2 = 0 OR event = $2 GROUP BY date_trunc($1, ts)`, since the renamed `$1` no longer matched its key, and 1,000 parameters in two lists took over 20 s in a debug build (now 0.2 s).
Now only a parameter with a conflict is bound alone, or a repeated one after an error. If that gives no type, it is deferred, and its uses must agree once the others have types. The items of one `IN` list share one result.
Each other parameter with a conflict still costs two bindings. Tests: the cases with `GROUP BY`, and `test_a_statement_is_not_bound_once_for_each_item_of_a_list`.
