# A cut-off node refused a recent time on an idle database (5.10)

Found by a tester, a model: `histories/cut_off_node_refuses_past_time`.

**How it showed.** A node that committed and served strong reads through the bucket refused a read as of 3 s ago.

**Cause.** The read needs an entry after its time, and the node asked for one only by a message to the leader.

**Fix.** Without a leader, it stores an inbox object that has no submission. A leader that finds one logs an empty entry. A leader of 0.5.0 only deletes it, so the format is unchanged.
An abort under a new writer id would have worked with 0.5.0 too, but would have left a writer record, and could be taken for an attempt to resolve.

**Test.** `node_without_its_peers_reads_as_of_a_recent_time_in_an_idle_database`.

**Cost.** At most one PUT, GET and DELETE a second for each cut-off node on which such a read waits.
