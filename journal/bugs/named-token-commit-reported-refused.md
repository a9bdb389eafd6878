# Committed writes of a named token were reported as refused

Found by the `applications` tester, a model. Its script is lost.

**How it showed.** A client resolved 3,000 keys at once, and then sent 3,000 increments. All of them committed, and 1,976 ended as `Refused`.

**Cause.** A regression of 78ccecd. The response filter tracked up to 1,024 unanswered resolves. Past that, it checked every later verdict of the connection as that of a
resolve, and replaced it with a refusal if 1,024 checks were waiting, the log entry was unreadable or the table had been dropped.

**Fix.** The id alone decides whether a verdict is checked: that of a key's alias is, and that of an untagged writer under which the connection has not written.
No write of the connection has such an id. The counts of resolves are gone.

**The same kind elsewhere.** `resolve_intent` took any denial of its key's verdict to mean that the token may resolve no keys. It then returned the rejection of an attempt whose key
had committed on a table that was dropped since. It now returns the denial.

**Tests.** In `slotdb-cli`, `token_ids::committed_writes_are_not_refused_after_a_burst_of_key_resolves`, `committed_writes_of_an_earlier_client_are_not_refused_after_a_burst_of_resolves`
and `resolve_reports_no_rejection_for_a_key_whose_commit_is_hidden`.

**Cost.** The connection of a 0.3.0 client with a named token is closed once after 4,096 writer ids. Not timed.
