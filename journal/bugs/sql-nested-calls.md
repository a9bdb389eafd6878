# Nested calls took exponential time to parse

Found by the maintainers while measuring nested `greatest` and `least`.

**How it showed.** In a debug build, 16 nested calls of `abs` took 0.9 s, and 19 passed a timeout of 6 s.

**Cause.** For PostgreSQL, sqlparser first parses each argument as the name of a named argument, and then again as a value.

**Fix.** The dialect takes only an identifier for such a name. Named arguments are refused either way.

**Test.** `test_the_arguments_of_nested_calls_are_parsed_once`.
