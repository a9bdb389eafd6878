# Nested calls take exponential time to parse (open)

Found by the maintainers while measuring nested `greatest` and `least`.

**How it showed.** In a debug build, 16 nested calls of `abs` took 0.9 s, and 19 passed a timeout of 6 s.

**Cause.** For PostgreSQL, sqlparser first parses each argument as the name of a named argument, and then again as a value.

**Attempt, undone.** The dialect took only an identifier for such a name. A tester, a model, found that `sum(CASE value WHEN ...)` and `bool_or(NOT value ...)` then failed, since `VALUE` is also the operator of a named argument. That was the worse bug.

**Test.** None.
