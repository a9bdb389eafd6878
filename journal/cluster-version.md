# Negotiated protocols and a logged cluster version

**Problem.** A connection accepted only an equal protocol version, so no rolling upgrade could raise it. 0.3.0 and 0.4.0 both say client 3 and peer 4, and told each other apart by
four bits of a token and a nanosecond of an interval. Every feature that changed stored data needed its own detection of old nodes.

## The hello

0.4.0 decodes the hello exactly, so it denies trailing bytes and any other version, and closes the socket.

| Option | Why not |
|---|---|
| A range of versions in the hello | A new field is a trailing byte |
| An overlong encoding of the old version as a mark | Another hidden value |
| The node offers an upgrade after `Accepted` | A built client of 0.4.0 cannot decode the extra frame |
| **Send the highest version; on 0.4.0's denial, connect again with the lowest** | Chosen. It costs one more handshake, only towards an old node |

The second attempt goes to the same socket address. Through a host name it could reach a new node, which would then take its peer for an old one and never raise the version.

## Where the version lives

| Option | Why not |
|---|---|
| In the claim, raised by a takeover from oneself | A cursor's epoch lags its head: a follower applies the batches of a proven epoch before it decides the claim. A checkpoint could then hold new state under the old version |
| In an object of its own | It does not commit with the writes that depend on it |
| **An entry of the catalog** | Chosen. It has a position, so state, checkpoints, history and copies agree on it with no code of their own |

An old node could get past the entry in three ways: a slot, a checkpoint, or a link. The first two have envelope 5, and the third goes silent. A claim that inherits the entry
has envelope 5 too. To the log's rules a node that stops at a slot has crashed, so no rule changed and the model check is as it was.
The simulation catches both omissions as planted bugs (`upgrades::old_node_that_reads_past_the_raise_is_caught`).

A new leader has no followers at first, so "all followers support it" is true of every takeover. The raise therefore waits for 10 s without an old link. The delay affects only whether an
old node is stopped early, never an answer.

## Release 0.3.0

It passes the hello, and a node whose link is closed goes on through the bucket, where it acknowledges direct inserts without a reservation. Nothing that it decodes makes it stop.
So the new node stops instead, until the raise, after which the old one stops at the next slot. That allowed deleting the listing before each inbox object,
the leader's hold of direct writes for a search of the last second, and the refusal of purges. What remains undetected is a node of 0.3.0 that reaches only the bucket, before the raise.

Keys `02` and `03` of keyspace 7, the restart of an unhashed purge and the purge's probe were to go as well. They stayed: 0.4.0 has stored expiries by text, and purges that 0.3.0 logged or
finished, and without that code `slotdb purge` would report such keys as erased.

**Two omissions that a tester, a model, found.** There was a fourth way past the entry: a backup's archive continues past its checkpoint, and 0.4.0's `restore` panicked at the raise.
The archive block with the entry now has envelope 5. And the refusal of a purge below version 5 was only in the new sequencer, so a leader of 0.4.0 ran it and erased less.
The client and the probe now refuse it too, as they do a position that a purge at version 4 has passed.

**A wrong guess.** The entry at position 1 of a new database looked harmless. It shifts every random draw of the simulation, and four tests with fixed seeds and two pinned failing seeds changed their result.
