# One database for each client, and the seal

## Problem

With the release: three nodes, `slotdb restore`, one node restarted on the copy. Twenty `put --if-absent` of one seat with all three
addresses committed twice, and `slotdb status` listed two leaders and exited with 0. A client took the id of the first node that it
reached, in a random order. A host name whose first address was a paused node timed out after 15 s, because the kernel accepts the
socket and only the hello stays unanswered.

None of the options below was timed. They were compared by reading the code paths that each would need.

## The seal

| Option | Result |
|---|---|
| An intent that sets a catalog flag | Rejected. A backup copies the log, so the flag needs the database id, which the core does not know. It needs a running leader. A backup that races with it can apply a queued transaction whose caller was told "sealed" |
| A flag in the floor, which every candidate reads | Rejected. It is safe, but checkpoint writers overwrite the floor, and each would have to keep the flag |
| A slot variant, written where a claim would be | Chosen. The sealer runs the existing takeover. The fences stop a paused leader, and every later candidate must read the slot. The sequencer and the fold do not change. A copy takes the slots below it |

The direct path does not touch the log. It already reads the abort list between the inbox PUT and the acknowledgement, and gives none
while the node is behind the list's position. A version with position 2^64 - 1 therefore closes it with no change to that path. It
is written before the seal, so every acknowledged insert is in the inbox when the copy lists it. Copies omit the abort list.

A sealed node refuses reads as well as writes. Serving them would need each client to know whether it had the successor's address.

A pending write that may be in the inbox gets an unknown outcome, not a refusal, because the successor folds that inbox.

There is no unseal. A client that was told "sealed" has moved on, and a restore gives the same rows under a new id.

## Clients

Waiting for every address would make one paused node block all new clients, so the wait is bounded and silent addresses are asked again.
The client binds only when the answers agree. Binding to the first answer, as before, would leave a client with the wrong
database after the operator had stopped the stray node.

## A mistyped prefix

| Evidence | Decision |
|---|---|
| A client's hello names another database | Not used. One stale client, or any holder of a read token, could stop a legitimate new database |
| Any peer's hello names another database | Wrong. A restored node dials the leader addresses in the copied claims, and would stop the live cluster |
| A node dials an address where it has itself seen a peer | Used. It also covers a restored copy behind an HTTP load balancer |
| The cache directory's last URL | Used, for an empty prefix only |

The refusal lapses when the notices stop. A permanent one would make a rolling restart onto a new prefix need a second restart.
The cost is a gap: only nodes that had a link to the address watch it, so the notices end if those are restarted while another
old node runs on. The seal and `--database-id` have no such gap.

## Host names

The whole handshake, including the hello, races over a name's addresses, 50 ms apart. An attempt that the link times out continues
beside the later ones. Raising the timeout instead would have slowed recovery from every dropped SYN.

## Known gap

A backup that runs during both a seal and a rival takeover can see fences above the seal's slot before the seal lands, and then copy
it. That copy would be sealed, and would need a restore. `restore --seal-source` seals before it copies, so it is not affected.
