# In an upgrade, a write passed an acknowledged insert

Found by a model that reviewed [the object `direct-path`](failover-without-listings-stops-all-writes.md) for compatibility, before any release had it. It has no script.

**How it showed.** A leader of commit c6dcf2a confirmed an insert and died before it had logged it. A new node that could not list the inbox then committed a later write first.

**Cause.** That leader writes no `direct-path`. The successor took an absent object, or one that an older leader had closed, as proof that every confirmed insert was logged.

**Fix.** A closing counts only if it has the claim slot of the successor's predecessor. Each leader therefore closes the object itself. That needs no migration, and removes three rules:
a leader no longer opens the object before its first closing, a closing needs no proof of leadership, and a copy writes no such object.

**Tests.** `successor_of_a_leader_without_the_record_logs_its_stored_insert_first` and `record_of_another_leader_than_the_predecessor_releases_no_write`, on a fixture that c6dcf2a wrote.
The model check finds both mistakes as `TrustAbsentRecord` and `TrustEarlierClosing`. They replace two planted bugs that are now the rule, and safe.
`takeover_without_listings_commits_writes_of_ordinary_tables` relied on an absent object, and now waits for the first leader's closing.

**Cost.** One PUT and one GET after each takeover. If a leader fails before that PUT, its successor's ordinary writes wait for a listing. Not timed.
