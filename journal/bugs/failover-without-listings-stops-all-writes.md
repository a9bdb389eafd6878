# A successor that could not list the inbox committed nothing

Found by the `core_fixes` tester, a model: `core_fixes/failover_without_listings_stops_all_writes`. [The reservations](../direct-insert-reservations.md) had introduced it.

**How it showed.** With a direct table that was never written and status 503 for every LIST, no seat hold committed after a failover.

**Cause.** Only a listing could show that the predecessor had confirmed no insert that the log lacks.

**Fix.** The object `direct-path` shows it too. A leader opens it before it confirms, and closes it after a second without reservations. `docs/design/direct-path.md` has the rules, which [a later fix](absent-direct-path-hides-stored-insert.md) changed.

**What still waits, and why.** If the leader fails while the object is open, an acknowledged insert may exist only in the inbox, with its node and its client dead. A successor that commits a hold
then orders it before that insert. It cannot tell this case from one without such an insert unless it reads the inbox. A leader whose own listings fail stops reserving and closes the object within 2 s, so the case needs
both faults within that time, or listings that fail only for every successor.
`known_issue_failover_without_listings_stalls_ordinary_writes_while_the_direct_path_is_open` shows it.

**Rejected.**

| Option | Reason |
|---|---|
| A flag in the lease or `resume-slot` | They are overwritten without a condition, so a late PUT could clear it |
| A flag in the catalog | Released nodes drop it from their checkpoints, and the first insert would wait for a commit |
| Names that a successor can guess, and GETs in place of the listing | It would end the remaining wait. But the range of names must be durable before it is used and covers thousands of objects, and the names could not hold [the log time](successor-logs-stored-insert-late.md) |
| A standby that learns each confirmed object before its insert is acknowledged | It would end the wait while that standby lives. But each acknowledgement would wait for the standby, and `direct-path` would have to name it: a new safety rule. Not built |

**Tests.** `failover_without_listings_commits_ordinary_writes_once_the_stored_inserts_are_logged`, `failover_without_listings_holds_ordinary_writes_while_a_stored_insert_is_not_logged` and
`takeover_without_listings_commits_writes_of_ordinary_tables`. The model check has 24,098 to 1,041,387 states for three new bounds, and finds seven new planted bugs. An eighth, releasing writes of
direct tables too, is safe in the model: those wait for the search only because of released nodes.

**Cost.** One GET after each takeover, and two PUTs and two GETs for each burst of direct inserts. The first insert of a burst waits for the slower of two PUTs. A leader without PUTs confirms nothing
unless the object is already open. Not timed.
