# One foreign subscription failed a named token's listing

Part of bug 6.8. Found by a tester, a model. Script: `views/foreign_subscription_fails_listing`.

**How it showed.** A consumer could not see its own lag, because another application had a subscription of a table that the consumer may not read.

**Cause.** The listing reads the changes of every subscription, and passed on the first denial. A row that is no subscription failed it in the same way.

**Fix.** Each is now the `error` of its own line.

**Test.** `schemas::a_foreign_or_malformed_subscription_fails_only_its_own_line_of_the_listing` in `slotdb-cli`.

**Cost.** None.
