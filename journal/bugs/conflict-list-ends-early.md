# A list of conflicts ended early without a sign

A lead of a tester, a model, without a script.

**How it showed.** With a limit of 1,000, `/v1/conflicts` returned 5 of 40 large conflicts. `list_conflicts` ended early in the same way.

**Cause.** A page ends after 4 MiB, and only the command asked for the next one.

**Fix.** `list_conflicts` reads pages until the limit or an empty page. HTTP keeps its bounded response, and adds `has_more`.
Node.js joins the pages itself: as one string, 600 conflicts of 1 MB passed V8's limit (`gateways/node_large_conflict_list_fails`, by the `gateways` tester, a model).

**Tests.** `direct::list_of_conflicts_continues_past_a_full_page` in `slotdb`, and the test of direct inserts in `rows` of `slotdb-http`.

**Cost.** One more read for a list that is not empty. Not timed.
