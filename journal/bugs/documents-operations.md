# The operator's documents contradicted each other in 11 places

Found by the model that listed the promises of `c140838`. There is no script. Each was checked against the present documents; only the fourth and the ninth
needed a change of the product. The changelog's sections about earlier releases describe those releases.

| Stronger statement | Result |
|---|---|
| You can go back until you stop the old leader | A new node no longer takes over after one refused connection, and never from an old leader that answers or renews its lease. It cannot hold once that leader has failed: the cluster would then stay down. The page says "stops or fails" |
| Built clients keep working through an upgrade | Holds from format 2 on, and `.ci/upgrade` checks it. Cannot hold for the released programs of format 1, which speak another protocol |
| An idle log gets only a few empty entries | Conflicts with the bound on erasure, which needs a collection after a late PUT at any time. Erasure is the stronger promise, and both pages give the 4 minutes |
| Every retained position stays readable | [A large replay](long-replay-panics-or-is-refused.md) is no longer refused for a scan of the table, or for rows that changed often. [A later fix](narrow-history-read-is-refused.md) covers the other reads |
| Verdicts outlive the history | Holds for the outcome. Results can hold user data, which must be erased with the history; the verdict now [says that they are lost](lost-results-look-like-none.md) |
| `resolve` gives a final answer | Every answer is final. Keeping each id's verdict for ever cannot hold in bounded space, so after that it fails and never guesses. An idempotency key has no such limit by default |
| A stall or a burst refuses nothing | Cannot hold; see [the core's documents](documents-core.md) |
| A retention of 60 s erases within minutes | Holds for up to 240 MiB of tables. Rewriting a larger database takes longer, so the bound grows with its size, and `purge` erases on demand |
| Status 1 means that no write was applied | Holds for rows, tables and the history. An import, a table restore, a batched deletion and a cut-over that may have applied something exit with 4, and now so does a purge that has started (`a_purge_fails_while_a_running_node_cannot_confirm_it`) |
| A cut-over changes only `--bucket` | Cannot hold with a pinned id, whose purpose is to refuse another database. The step names the flag |
| A GET takes 10-30 ms except with `slow` | The sentence omitted `none`, and now names it |

The README also said that one fault was open, while `docs/reference/guarantees.md` excused many. The README now lists every open bug, and the guarantees link to that list.
They no longer have a window for direct inserts, a write quorum of 2, or an unbounded loss while the lease cannot be written.

Two sentences promise less than in `c140838`, which kept neither. A purge clears the caches of the nodes that it can reach, since no command can delete a file on a node that is cut off; such a node serves no purged value, and clears its cache when it returns.
A store's loss of an inbox object is not detected, since that would need a second durable record before each direct acknowledgement.

**Cost.** A script that compares the status of a failed purge with 1 must accept 4.
