# An acknowledged direct insert keeps its row

## Problem

[The earlier design](direct-insert-races.md) let a node acknowledge without the leader, and accepted a window of 1 s. The `limits` tester, a model, showed that the window is real:
see [the bug](bugs/stored-insert-loses-to-later-write.md). The goal is that nothing which starts after an acknowledgement is ordered before the insert, and that two inserts of one key are never both acknowledged.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Search the inbox after each write's arrival | It adds a LIST to every write that must follow an insert, seat holds included, and leaves the race with the leader's undecided write |
| PUT first, then let the leader reserve the key | Unsafe. A successor finds two inserts of one key in the inbox, and the bucket looks the same whichever was acknowledged |
| Mark the acknowledged one with a second PUT | It doubles the latency and the bill |
| Sequence the insert at once, and race the PUT against the log | Safe with the same naming rule, but the log nearly always wins, so the PUT is pure cost |
| Reservations that expire, with the highest ticket winning | Rivals need the latest first and other inserts the earliest first, so a successor must read every object before it folds one |
| Reserve before the PUT, in terms, with the order in the names | Chosen. It needs no timer and no new stored layout, and the order is known from the listing |

A leader of the released version cannot decode the new messages, and the heartbeat's layout cannot grow. A new leader therefore sets the top bit of `resend_token`, which released followers only compare.

## Seat holds in a takeover

A payment that starts after an order's acknowledgement must follow it, or a restore has the payment alone. So a successor cannot decide even ordinary writes blindly.
Waiting for the search after the claim would add a PUT, a GET and a LIST to them. But an ordinary write needs only the inserts acknowledged before *it* arrived, so a listing beside the
fences that starts after its arrival and shows no reserved object releases it. A write of a direct table cannot use that: the old leader may confirm an insert of its key after the listing.

Listings alone stopped all writes of a successor that cannot list. [The object `direct-path`](bugs/failover-without-listings-stops-all-writes.md) now spares it the wait unless the route was in use.

## The model

`model_check/direct.rs` passed at its first run, with 20,095 to 125,079 states for each of five bounds, and finds each of its 11 planted bugs.

## What went wrong

`rival_successors_do_not_depose_each_other_in_turn` had 4 epochs in 24 of 60 seeds. A stale candidate used to meet its rival's fence with its first data slot. Now it has no data until it has searched,
so it became active and ranked a standby that had already read the rival's claim. Comparing the heartbeat's epoch with that of the follower's state did not help. A follower now loses its rank at any slot of a later epoch, not only at its claim.

`stalling_node_replaces_a_candidate_without_a_store_within_six_seconds` took 5.7 s on average over 40 seeds, against 1.4 s without the wait for the inbox. It first looked like a changed random sequence.
But only unanswered PUTs show that a node has lost the store, and a candidate whose fences had landed no longer had any. It now sends a probe then.

Two planted bugs about the abort list could no longer be caught in the simulation, because the leader's confirmation covers nearly all of their cases. The list still protects against a successor of the
released version, so the check stays and has unit tests. The resolver's and the retirement's searches are tested with inserts that the test acknowledges as a released node would.
Both bugs are [caught again](bugs/loosened-checks.md#restored-after-040): the list is needed between current nodes too.

## Costs

- Nothing is acknowledged without a leader, over HTTP, or above 4 KiB. Those inserts wait for their verdicts.
- Each object takes two more messages to and from the leader. The key checks' searches, barriers and log probes are gone.
- In a takeover of a database with a direct table, ordinary writes wait for a LIST beside the fences, and writes of direct tables for a search after the claim. With reserved objects in the inbox, all writes wait for that search.

## Limits

- A store that does not list in order, with over 100,000 inbox objects at a takeover, may omit reserved ones from the first listing. The leader keeps those below 4,096, so the rest would have to come from nodes without a leader.
