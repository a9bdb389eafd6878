# A takeover in one round of PUTs

## Problem

With the release, the slowest hold was 232 to 262 ms when the leader was killed. About 180 of that was the takeover: the slowest of
40 fences (80 ms on `brief`), a GET of the floor (20), the claim (55) and another GET (20). Each step waited for the one
before it, because a claim had to name the old epoch's final head, and only the fences showed what that was.

The lower bound is one round of PUTs and one GET, about 95 ms. The GET cannot go: only the floor tells a candidate that
has paused whether its PUTs succeeded in deleted slots.

## Design

The standby gets each batch before its PUT. It can then choose the final head itself, by carrying every batch in flight in its claim,
and send the claim beside the fences. Whether it guessed right is decided afterwards from the slots. [protocol.md](../docs/design/protocol.md#takeover) has the rules.

| Question | Options | Choice |
|---|---|---|
| How does a reader whose head is ahead of its resume slot judge a claim? | Compare `start` with its head; keep the head of the slots below the resume slot | The second. A follower's head may be in a later epoch, and a void claim's `start` can be any committed position |
| How does a reader know that a data slot's epoch is valid? | Read the claim first; a field in the header | `complete_below` is 0 until the claim is valid. Slots of formats 1 and 2 always have it above 0, so they need no second rule |
| How does the collector know which slots it may delete? | Read every slot; a list of epochs in the checkpoint; headers | The cursor gives the live epoch's range. Below it, one header covers most of an epoch, and a fence replaces the rest. That leaves up to a window more fences for each takeover |
| Where do inherited batches go in the new leader? | A copy of the state; the sequencer's overlay | The overlay, like its own batches in flight. Background work waits until they are applied, since they can contain its own progress |
| What happens after a void claim? | Step down; claim after the fences; claim early again | Early once more, with the void slots as fences. Forwarded writes are kept and evaluated again |
| Who gets announcements? | Every direct follower; the standby | The standby. The commit message names the batch by its hash, so no payload is sent twice |

## The gain of each change

One binary, with each mechanism switched off by a temporary patch. `slotdb bench onsale --workers 12 --fault-count 8 --duration 24` at 15,000 writes/s
on one 8-core virtual machine, with a window of 64. The variants ran in turn, twice, so each row has 16 failovers. Times are
in ms, as median / worst. The takeover is from its start to its first verdicts. No run had a violation, a failed write or a void claim.

| Fault | Variant | Takeover | Slowest hold | Gain in the takeover |
|---|---|---|---|---|
| `kill-leader` | Everything on | 99 / 112 | 148 / 177 | |
| | The claim after the fences | 159 / 177 | 203 / 240 | 60 |
| | The same, with a floor check before the claim, as in the release | 173 / 191 | 228 / 260 | 14 more |
| | One GET of the floor instead of three that race | 104 / 111 | 140 / 180 | 5 |
| | No warm connections | 101 / 114 | 144 / 179 | None seen. Loopback has no TLS and no round trip |
| `stop-leader` | Everything on | 100 / 109 | 106 / 115 | |
| | Slots in flight are read once, and again only when their fence fails | 117 / 132 | 122 / 139 | 17 |
| `kill-leader`, `tail` | Everything on: a fence is sent again at 1.25 times the high latency | 127 / 291 | 170 / 325 | |
| | The estimator's usual hedge delay instead | 114 / 243 | 179 / 291 | None seen; the spread is larger than the difference |

The release had a slowest hold of 243 in one kill on a machine of the same kind. Other runs of the binary with everything on:

| Case | Failovers | Slowest hold |
|---|---|---|
| `pause-leader` | 10 | 173 / 210 |
| `cut-off-leader` | 10 | 179 / 191 |
| `leader-receives-nothing` | 10 | 208 / 225 |
| `kill-leader` on `correlated` | 6 | 128 / 186 |
| The same on `s3` | 6 | 186 / 224 |
| The same on `gcs` | 5 | 203 / 336 |
| The same on `brief` at 100,000 writes/s, which overloads the 8 cores | 6 | 317 / 449 |

A takeover waits for the slowest of about 100 PUTs, so a store with a tail gains less than `brief`. Racing two PUTs for each fence would shorten that,
but writes every key twice within a second, which some stores refuse. It was not tried.

On separate machines with TLS and a network that limits packets, ten takeovers of an earlier build that followed a fault took 119 to 331 ms.
In the slow ones the claim and the fences were late together, which points at the link or at handshakes. See the last section.

No log of a real node that was inspected had a void claim. In the simulation, with the leader's last 60 ms of messages lost and a window of 32, eight of ten seeds had one.
Seven of those took 1.14 to 1.35 times the slowest PUT, against 1.13 to 1.27 without a void claim, and one took 2.01.

## What failed, and wrong guesses

- **Fewer data slots before the claim is valid.** One every 4 ms should have left more connections and CPU to the fences. The takeover was 102 against 99,
  and the slowest hold 156 against 148. It was dropped.
- **Two candidates could both step down.** Both standbys computed the same claim slot. The loser's data slots took the winner's, so the log had no leader
  until a node won the lease, 1.3 s later. The test for rivals had six seeds and passed; 16 of 60 seeds failed it. Now only the first standby claims early,
  and a winner that finds a loser's data takes over from its own epoch. The same seeds showed that a notice of a takeover, delayed by a partition, deposed a later leader.
- **An epoch's id was not unique enough.** It is the claim's slot and the node's id. A process that stepped down with its claim in flight could choose that slot again,
  and the data slots of both attempts would count as one epoch. The release was safe, because it wrote data only after the claim. A process now never claims a slot twice.
- **A candidate's positions are not final.** Inbox objects are deleted once a position has committed, and the old leader's unannounced batch can have that position.
  Nothing is deleted until the claim is valid.
- **A backup could make a void claim valid**, by lacking the slot that voids it. It now ends at the last slot of a valid epoch.
- **Void slots above an idle log's end kept their values**, because the floor never reached them. The collector now replaces those that the newest checkpoint shows to be void.
- **The model check could not see an old cursor among fences.** It raised the floor to every checkpoint, so no reader's cursor was ever later than a candidate's.
  The planted bug that counts fences after such a cursor survived 2.5 million states. With checkpoints that leave the floor alone, it is found.

## Checks

The model check runs the real `Epoch` and `LogReader` against an oracle with its own rule for valid claims. Its largest searches have about 5.7 million states.
Early data slots and void claims multiply the states: three candidates with a window of 2 and 11 slots no longer finished in 10 minutes, and now have 8 slots and start with a leader.
The search that finds the reused epoch id did not finish without that bug either. Nodes of formats 1 and 2 are modelled by their rules, not by their code.

## On 64 machines, a killed leader was not replaced faster

Three nodes, 400 workers on 60 machines, TLS, peak load, and a kill every 3.5 s with a restart after 1.2 s. The slowest hold of each of ten kills, in order:

| Build | Median | Kills |
|---|---|---|
| Release | 451 | 344, 355, 408, 458, 412, 533, 444, 463, 462, 502 |
| This design | 624 | 288, 238, 255, 1,824, 1,182, 474, 927, 464, 2,160, 774 |
| This design | 425 | 146, 198, 254, 341, 443, 408, 489, 912, 575, 502 |
| This design | 500 | 165, 204, 481, 518, 281, 666, 1,020, 414, 610, 1,229 |
| One slot in a tenth of the PUT latency until the claim is valid | 432 | 168, 231, 288, 736, 618, 337, 565, 470, 394, 520 |
| The same | 509 | 254, 354, 1,083, 657, 458, 2,294, 1,830, 272, 547, 471 |
| `--slot-interval-ms 4.15` | 537 | 234, 1,925, 603, 237, 3,140, 1,088, 470, 378, 713, 284 |

The first kill or two meet the target, and pauses do throughout (median 278, against 836). The slow takeovers wait for fences, up to 1.7 s, and their claims are valid.
The first guess was that a candidate's early data slots take the fences' link and connections. Starting few of them changed nothing, here or on one machine (medians 150 and 163
against 147), and neither did the release's slot rate; so that change was dropped. What remains is a guess with some support: every later candidate has restarted seconds before, clients never
return to a restarted node and so reconnect all at once, and the network loses packets. Each node's kernel had resent 3,400 to 4,000 SYNs over all runs, and a lost SYN costs 1 s.
Ten machines showed the same (166, 176, 315, 460, 1,268, 2,413, 520, 418, 819, 552), and with 12 s between kills it was gone (165-302). That guess was wrong; [takeover-bytes.md](takeover-bytes.md) has the cause.
