# After a hidden pause, a node served stale and purged values

Known bug 2.12. Found by a tester, a model. Fixed for native clients of 0.6.0; open for HTTP, embedded nodes and older clients.

**How it showed.** In the simulation, a follower whose monotonic clock stood still for 5 s answered a `local` read from its old state.

**Cause.** Only the node's clock measured the age of its proof.

| Option | Result |
|---|---|
| Count a step of the wall clock as a pause | Not built. The guest's time service can run after the node has answered |
| A lease that the leader waits out | Not built. The node measures it with the same clock |
| The client makes its own barrier every 300 ms, and passes its position | Not built. It needs no protocol change, but a client with under three reads a second would make every `local` read a strong one |
| A barrier after each gain of the client's clock | Written first. An ordinary change of a message's delay then cost a barrier, even with a proof of 10 ms ago |
| **Add that gain to the age of the proof** | Chosen |

**Fix.** Client protocol 5 adds `ReportClock`, which a client sends when it connects, and before a read if the last report is over 10 ms old. The node compares each with the fastest report of the previous 4 s.
A gain of over 20 ms is added to the age of the node's proof for that connection, until it has a later proof. If the sum exceeds the staleness bound, or the proof precedes the connection's first report, the read waits for a barrier, at any consistency.

The reference is the previous period's and not the connection's best: a client's own suspension, or drift, would otherwise hide every later pause.

A tester of the fix, a model, found two mistakes in it:

- A follower that was cut off together with its leader took the age of a proof from the resumed leader, and served purged values for 4 s. A leader now treats each follower's pings as clock reports, and adds their gain to the age in its heartbeats.
- The barrier made a new connection wait for the batches in flight. While PUTs failed, its `stale` and past reads were refused on one node after another. Those now need only the committed position, and any later proof ends the wait too.

A follower that was paused and cut off together with its leader still took an old proof for a later one. Of 360 simulated pairs of pauses, 4 showed it, all with the follower resuming 10 to 40 ms first.
That gain is within the leader's tolerance, so the proof seemed later than the client's report, and cancelled a pause of 2 s. A proof from a leader must now be later by that tolerance, 40 ms. Applying that to a node's own proofs too was a mistake: seven tests that stop the store just after they connect lost their reads. None of 480 pairs fails:
`follower_that_was_paused_with_its_leader_takes_no_old_proof`.

**What stays.** A pause of up to 50 ms can pass: the report interval, and the tolerance once in each of two periods. So can one that the client's clock misses too, as on the same virtual machine.

An HTTP request carries no clock. A node that resumes and reads one has exactly the state and the inputs that it would have had without the pause, so it answers both alike or neither.
Refusing both means a barrier for every read, which is what `strong` is. The same holds for an embedded node, which is paused with its program.

**Cost.** A frame of about 10 bytes for each 10 ms with reads. A read that follows its connection's start before the node's next proof waits for one barrier: the tester measured 20 to 120 ms on `brief`, and 200 on a mirror's node, where 0.5.0 took 1 to 15.

**Tests.** `hidden_pause_serves_no_local_read_beyond_its_staleness_bound` was the expected failure. `node_whose_clock_has_missed_a_pause_answers_no_read` has every kind of read, and `pause_that_only_the_clients_clock_shows_ends_local_reads` a real node.
`follower_takes_no_old_proof_from_a_leader_whose_pause_was_hidden` and `new_connection_reads_while_puts_fail` show the two mistakes.
`known_issue_hidden_pause_serves_a_local_read_to_a_caller_without_a_clock` shows what is open.
