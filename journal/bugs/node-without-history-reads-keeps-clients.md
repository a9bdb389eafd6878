# A node that cannot read the history keeps its clients

Found by the `duties` tester, a model: `duties/history_reads_stay_on_impaired_node`, in 4 of 4 runs. Release 0.3.0 shows it for `archive/`.

**How it showed.** One of three nodes could not GET `checkpoints/`, or `archive/`. Up to 3 of 7 resolves, keyed repeats or lookups failed after 10 s, although the clients had every address. `retention` exited with 1.

**Cause.** From the code: nothing watches reads of the history. A failure to open checkpoints sends clients away only if the node's memory is full or a table is missing.

**Fix.** None at first. Such reads now [go through a peer](../store-routes.md), or [to another node](history-reads-stay-on-node-without-archive.md).

**Test.** `node_that_cannot_read_the_archive_answers_lookups`.
