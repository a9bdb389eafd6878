# A leader whose listings failed was not replaced while deletes failed for all nodes

Found by a tester, a model, with `core_fixes/blocked_leader_stays_while_deletes_fail`.

**How it showed.** Direct tables took no write, although a follower could list the inbox.

**Cause.** A heartbeat had one flag for all failing kinds, so the follower had to pass a probe of each, also a DELETE, which no write needs.

**Fix.** Failing deletes have a flag of their own, and only that flag asks for a DELETE. Both flags ask for every kind that writes need, so two nodes that each lack
another kind do not replace each other in turn.

**Test.** `leader_for_which_one_kind_of_request_fails_is_replaced_while_deletes_fail_for_every_node`.

**Cost.** One bit of the heartbeat's resend token.
