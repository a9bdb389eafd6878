# One damaged inbox object stopped every resolve

Found by the `limits` tester, a model: `limits/damaged_inbox_object_stops_resolves`.

**How it showed.** With one undecodable object in the inbox, no id could be resolved, although no table was direct.

**Cause.** The resolver released no abort after an incomplete search, because the object may hold that id's acknowledged insert.

**Fix.** It releases the abort if a state from after the start of the search has no direct table. With a direct table the refusal stays, and names the object: an id does not say what its write was,
so an abort could contradict an acknowledgement.

**Test.** `undecodable_inbox_object_stops_no_resolve_without_a_direct_table`.

**Cost.** In that case the resolve waits for one proof that the state is current. Not timed.
