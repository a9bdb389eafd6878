# A paused node of a deleted database wrote to the next one in its prefix

Found by reading, by a model, during [the fix for mirrors](late-slot-enters-replaced-mirror.md).

**How it showed.** The resumed node wrote its next slots into the new database, and acknowledged them. Its collector could delete a table that a restore had under the same name.

**Cause.** Only the collector checked the object `database`, and only a mirror renamed its tables.

**Fix.** After a pause of 1 s, or 6 s of failed requests, a node [reads that object](../mirror-identity.md#any-database-in-a-reused-prefix) before any PUT or deletion, and stops if it has another id. A restore renames its tables.

**Tests.** `paused_node_of_a_deleted_database_writes_nothing_to_the_next_one`, `late_deletion_by_a_node_of_a_deleted_database_names_no_table_of_a_restore`, and `only_a_pause_or_a_run_of_failures_needs_a_check`.

**Wrong guess.** One GET under a lock served all writes, so a slot could wait for a bulk request on a starved thread. An audit on an overloaded machine stalled for 9 s with that version, though the cause was not traced.

**Cost.** A GET before each write that starts within one round trip of such a fault, and a timer every 250 ms. A node whose object `database` is lost writes nothing after such a fault.

**Open.** A PUT that had started before the pause, for which [a fix was tried](../mirror-identity.md#the-late-slot-in-a-database-that-serve-creates): `known_issue_late_slot_of_a_deleted_database_stays_out_of_a_new_one_in_its_prefix`.
