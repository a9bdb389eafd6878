# A takeover did not finish if the store queued each node's requests

Found by the `fences` tester, a model. Script: `fences/takeover_collapses_behind_request_limit`. It was a regression from the fixes for
[stalls on a slow store](faults-on-slow-store-stall-writes.md) and for [slow leaders](mostly-slow-leader-is-kept.md).

**How it showed.** A proxy served 8 requests of each node at a time on the profile `slow`. After one crash of the leader, no write committed for 80 s, with up to 12 takeovers.

| Cause | Fix | Test |
|---|---|---|
| Once a quarter of the fences had landed, the queued ones were sent again without a backoff, until the queue passed the request timeout | Only hedges that land before any response to the first PUT count towards that quarter | `fences_that_wait_in_a_queue_are_hedged_with_a_backoff` in `slotdb-log` |
| An idle follower compared 16 probes with 65 or more queued fences, and then needed more fences itself | [The rule is removed](sporadic-errors-depose-candidates.md) | See there |
| A new leader's 32 latency probes queued behind its fences, so it was replaced as slow | No round starts until 3 s after the takeover. A round of PUTs that is not slow delays the next by 4.5 s | The tests of `leader::latency_watch` in `slotdb-cluster` |

**Result.** Seconds from the crash to the fifth write, with 3 nodes on a loaded machine. Every run after the fix had one takeover, also with 2 and 7 nodes.

| Profile, requests at a time | 5959c133, before the regression | With it | Fixed | Runs of 5959c133 and of the fix |
|---|---|---|---|---|
| `slow`, 8 | 4.8 to 9.0, median 6.7 | No recovery | 5.0 to 10.0, median 6.8 | 40 each |
| `slow`, 12 | 3.4 to 5.8, median 4.6 | 19 | 4.2 to 6.7, median 5.1 | 22 each |
| `brief`, 4 | 2.6 to 3.6, median 3.2 | 8.7 | 2.9 to 3.7, median 3.2 | 9 each |

Twelve of the pairs with 12 requests at a time also counted requests by kind. In those, both medians were 5.0 s, no slot got over three PUTs, and no latency probe was sent.

**Cost.** Fences that hang get early hedges one hedge delay later. A slow leader is detected up to 4.5 s later.
