# A `local` watch's snapshot lacked an own insert, and had an expired row

Known bug 2.2. Found by a tester, a model. Fixed.

**How it showed.** After a direct insert, the snapshot of a `local` watch lacked the row that a scan on the same handle returned. While the log was stalled, a snapshot of two ranges returned a hold of the second that had expired 5 s earlier.

**Cause.** A snapshot cannot merge unfolded inserts, since each would later be a change too, so the `local` one ignored them. Only its first range was a `local` read, and the others were reads at that position, where no row is overdue.

**Fix.** A read whose position is reused for other rows takes `snapshot_consistency` of the rules, which is `StrongSnapshot` for `Local`. It waits for the client's folds and for every overdue expiry.
A snapshot of one range without unfolded inserts in its table stays `local`. SQL takes its snapshot by the same rule.

**Cost.** The other `local` snapshots wait for one barrier, as `strong` ones do.

**Tests.** `snapshot_of_a_local_watch_waits_for_its_clients_unfolded_rows` and `snapshot_of_a_local_watch_has_no_overdue_row_in_any_range`.
