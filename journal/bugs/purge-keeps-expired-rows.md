# A purge kept rows that had expired

Found by the `operator` tester, a model: `operator/purge_keeps_expired_rows`.

**How it showed.** 200,000 rows expired together. `get` showed one as absent, `purge` then succeeded, and the value was still in a table of the purge's base.

**Cause.** An expired row is absent at once, but stays stored until the leader logs its removal. The purge's entry overtook those removals.

**Fix.** The scheduler holds a purge without a position until every expiry up to the log time of its arrival is reclaimed. That time is fixed, so later expiries
cannot starve it. A purge at a named position is unchanged: a removal after that position is history that the caller has asked to keep, and a watch must report
its previous row.

**Test.** `purge_follows_the_removal_of_the_rows_that_had_expired_at_its_arrival`.

**Cost.** The purge's entry waits for the backlog of expiries, which was not timed. If that outlasts the client's timeout, the command fails and can be run
again.
