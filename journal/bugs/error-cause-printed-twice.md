# `verify` printed the cause of a damaged object twice

Found by a tester, a model. It has no script.

**How it showed.** `error: object floor cannot be read: the data is truncated: the data is truncated`.

**Cause.** Several error types both print their cause and return it as their source, and the program printed the whole chain.

**Fix.** Every command omits a cause that the text before it already ends with.

**Test.** `verify_prints_the_cause_of_damage_once`.

**Cost.** None.
