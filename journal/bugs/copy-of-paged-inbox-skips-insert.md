# A copy had a client's second stored insert without its first

Found by the `exports` tester, a model: `exports/backup_of_paged_inbox_skips_insert`.

**Cause.** `read_inbox` listed a live inbox once. An object landed behind the cursor of the first page, and its successor was on the second page.
Backups, increments and restores share that function.

**Fix.** Every source now gets passes until one finds nothing new, which replaces the special case for backups. A later pass reads only what may precede a found
object that is still listed: lower numbers of its term, or lower unreserved numbers. After a pass that found an unreserved object it also reads every reserved one.
Writes that start later have higher numbers, so the passes end under continuous inserts.

**Rejected without a run.** Unbounded passes do not end under load. Nor does a bound in fold order, since each new term sorts first. A bound on modification times
would make the result depend on the store's clocks.

**Not covered.** Beside a node of 0.3.0, a reserved insert does not pull in an earlier unreserved one that was acknowledged during the listing. A takeover folds the reserved one first too.

**Tests.** `a_copy_has_the_predecessor_of_a_reserved_insert_and_ends`, `a_copy_has_the_predecessors_of_an_unreserved_write_and_ends`.

**Cost.** At least one more listing of an inbox that is not empty.
