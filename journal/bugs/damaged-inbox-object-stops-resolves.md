# One damaged inbox object stopped every resolve

Found by the `limits` tester, a model: `limits/damaged_inbox_object_stops_resolves`.

**How it showed.** With one undecodable object in the inbox, no id could be resolved, although no table was direct.

**Cause.** The resolver released no abort after an incomplete search, because the object may hold that id's acknowledged insert.

**Fix.** The abort is released if no acknowledged insert can have the id. The node knows that if a state from after the start of the search has no direct table. The client knows it
if the id has an idempotency key, which no insert has, or if it sent the write itself on another route. It then repeats a refused resolve with `Route::NEVER_STORED`.
The node still lists the id and searches, and forwards an insert that it finds. The abort is a log entry, so a copy of the write in the damaged object is a duplicate if it is ever read.

**What stays.** Any other id is refused, with the object's name, because an abort could contradict an acknowledgement. No fix is possible for a direct insert, or for an id of a released client.
For a new client's other ids, the number could say what the write was. That was not built: it needs a third range of sequence numbers, which adds bytes to every log entry,
and gaps in a writer's numbers or two writers for each client.

**Tests.** `undecodable_inbox_object_stops_no_resolve_without_a_direct_table`, `damaged_inbox_object_stops_only_the_resolve_of_a_possible_direct_insert` and
`refused_resolve_says_never_stored_only_for_a_write_that_never_took_route_direct`. `a_resolve_that_a_damaged_inbox_object_stops_names_the_remedies_and_succeeds_after_either` has the rest:
the same damaged bytes end in a commit if the object is put back, and in an abort if it is deleted, so only the refusal is safe.

**Cost.** Only while an object is damaged: one proof that the state is current, or a second search. Not timed.
