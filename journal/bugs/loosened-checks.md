# Checks that were loosened, or that fail on other seeds

Listed by the reviewers of c140838, which were models. No script. Second readers, also models, have confirmed `ecafd63`, `cffd371` for a rebooted or different machine,
and the arguments marked †, whose measurements they did not repeat.

## Limits that were raised after a failure

| Commit | Change | Now |
|---|---|---|
| `c0dcf34` | Failover from 180 to 200 ms, and a shutdown's from 130 to 140 | Restored. The failure was [a bug](isolated-leader-starts-a-slot.md). The worst of 700 seeds takes 165 ms |
| `3b12e5a` | A takeover from 1.4 to 1.8 PUTs | Restored with no change to the product. The worst of 300 seeds takes 1.28 |
| `f347d79` | A client's schema script ended with the faults | Restored for every seed: each script must finish. Only clients that a directed test adds lose theirs |
| `b0c3882` | 67 s more for each node without the store | [Removed](node-never-judges-its-store-access.md). 23 s remain for a node with one failing kind of request, beside a memory limit of 20,000 bytes: the documented 20 s after which it gives up checkpoint duty |
| `cffd371` | Log time may lag by a backward step of the store's clock, beyond 5 s | Kept; see below |
| `ecafd63` | Erasure gets up to 20 s for each compaction step | Kept; see below |
| `ec3a982` † | Visibility on separate machines from 2 to 5 s; `31763db` had raised it from 1 s | The page's command has the default of 1 s again. Its runs on 64 machines could not be repeated, and it says what they did not check. On one overloaded machine, 15,000 writes/s through the log from 12 workers passed that limit: the longest delay was 248 ms without a fault, and 374, 287 and 159 ms with a killed, paused and stopped leader, in one run each |
| `1fcbc85` † | Three exhaustive searches shrank | See below |

**`cffd371`.** A node starts on a rebooted machine, with a lease whose readings are older than the downtime. In one history the store's clock has stepped back by `s`. In another, the downtime was
`s` shorter and the node's wall clock has stepped forward by `s`. All readings are equal, and each has one wrong clock. A slow sample of the store's clock adds up to 4 s to `s`.
To lag by under 5 s in the first, the node must run `s` minus 5 s ahead in the second, and so expire rows early. No node can keep both limits for every step, and an early expiry is the worse error.
The earlier limit still applies unless a node has started after such a step, and the part that was avoidable, one step counting once for each node, is gone.
The second reader found that [a restart on the last leader's boot](store-clock-step-delays-expiry.md) got the same allowance. If that machine's clocks are right, it now gets at most an eighth of the lease's age, plus the sample's width.
That part cannot go: a fast monotonic clock explains such a step, so the node counts the shorter time. The guarantees had omitted this, and it is now a known issue.

**`ecafd63`.** The earlier 466 s were the documented time until a compaction starts, plus that from its publication to the deletion. The guarantee had no bound for the compaction itself, and none can be independent of its size.
The failing seed had 50 steps of 1,200 bytes, one in each `reclaim_interval_ms`. Real steps have 8 GiB. A stalled or repeating compaction, and tables that fit in one step, still get 466 s.

**`1fcbc85`.** No search had failed: they no longer finished. Tried again, none had ended after 25 minutes of CPU time. Their earlier bounds, one with a slot more, get a million random walks each in the long mode.

Most states are combinations of the processes' own states. `model_check/modular.rs` does not combine them, and still checks every step. With 5 slots, the first search below has 18,633 states instead of 530,397.
A test requires it to reach every state of the plain search in four small bounds, and it must find 12 planted bugs.
It is not run on `NoPredecessorCheck`, `CountFencesAfterOldCursor` or `ReuseEpochId`, the first search's target. A second reader, a model, found the search sound, and the two moved assertions unreachable.

| Search | Exhaustive now | Still only random walks |
|---|---|---|
| Two claims of one node, at most one valid, 7 slots | The same bounds: 2.2 million states | 8 slots, which are new |
| Two candidates and an old one, 8 slots | 9 slots without the candidate's round of reading: 1.9 million | That round. It exhausted 7 GB with 6 slots |
| Three candidates, 11 slots | The same processes and faults in 7 slots, which reach 3 epochs: 35 million, in 10 minutes on a shared core | 8 to 11 slots. 4 to 6 slots have 0.37, 2.5 and 10 million states, so 11 would have billions |

Two of the earlier assertions cannot hold, and only showed that the bounds allow each takeover. The first search asserted 3 epochs, and the exhaustive search finds at most 2 in 7 slots; the walks of 8 slots must reach 3.
The second asserted 4, but four claims and their 2, 2 and 1 fences need 9 slots. The search of 9 must reach 4.

## A limit that was raised in this round

† Seed 33004145 created its database with the store's clock a day behind, corrected that clock, and ran for 587 s. Log time then runs 1% fast, as the guarantees say, and gained 5.6 s on its origin.
The oracle allowed 5 s. It now adds that 1% for a log time that began over 2 s behind, while the store's clock is ahead of that origin, and up to their difference.
The first version counted from the start of the run, after any second offset and without a cap. The second reader found that.

## Checks that the second reader found weaker

| Check | Now |
|---|---|
| A simulated client accepted "log time was behind" in any run | Only after a wrong clock |
| An idle follower without the store was ready for up to 30 s | 15 s again |
| One node's read with slow GETs of tables got 40 s | 20 s again |
| A write after a takeover without listings got 60 s | 8 s |
| Six Python tests on real processes were deleted with their expected failures | Ordinary tests in `test_progress.py` and `test_slow_links.py` |
| So was the test of `status` beside an older leader | `benchmarks/rolling-upgrade` checks its exit code |

## Tests that fail on other seeds

The simulation is deterministic, so these fail only after a change moves the random numbers. No limit, seed or workload of theirs was raised or changed.

| Test | Seeds over its limit | Cause |
|---|---|---|
| `leader_that_fails_in_any_way...` | 0 of 830 for each fault, on `5959c13` | [Fixed](isolated-leader-starts-a-slot.md) |
| `reads_slow_down_together...` | | Fixed in `7ff9f4d`: hedged GETs bypassed the rate limiter |
| `slow_cluster_replaces...` † | 7 of 1,100 over 1.5 s on `5959c13`: 425, 529, 603, 654, 722, 920 and 1009. The worst takes 1.59 s | Each had a second takeover during the starvation, and then a tolerance of 1.40 to 1.49 s. The 1,009 seeds with one takeover took at most 1.23 s |
| `overlapping_faults_stall...` † | 8 of 1,232 over 3.5 s on `5959c13`. The worst takes 6.0 s | 256, 1004 and 1248: [a resumed leader renewed the lease](resumed-leader-renews-lease.md). 842: [two takeovers at once](late-pre-vote-starts-two-takeovers.md). 361, 1080, 1147 and 1214: tolerances of 1.0 to 2 s, and no pre-vote or no rank |

After both fixes, 256 takes 2.0 s and 842 takes 3.3 s. The other six still exceed the limit, at 3.6 to 4.4 s. So do 15 of 2,467 new seeds, which were not traced, so the rate has not measurably changed. The worst, 5149, takes 5.4 s. In 1004 and 1248, a node whose PUTs land without replies
wins the lease first and cannot finish its takeover. It reaches no other node, so the healthy one waits for the lease a second time. No fix was tried for that. Some of the long tolerances were [a bug](takeovers-renew-old-delay.md); with its fix, 2 of 640 seeds exceed the limit.

A second timeout hides the leader's real delay, so it counts as twice the longest one plus 320 ms. With pauses of up to 300 ms that gives a tolerance of up to 920 + 40 + 600 ms, above the test's limit.
Doubling the observed silence instead would, by calculation, gain only 60 ms in seed 425, so it was not built. Followers could withdraw the guess when the old leader returns; that was not tried.

The last two limits are not bounds of the product. Repeated delays raise the [tolerance](../../docs/design/leadership.md#timeouts) to up to 2 s by design, which keeps slow leaders from replacing each other. A wait for the lease
then takes up to 3.4 s alone. Both limits stay, as checks of the typical case on fixed seeds.

One more wait is avoidable, and was not changed. A stale candidate that is under 1,024 slots behind fences a working
leader before it finds itself below the floor, and the next leader then needs the lease: 1.7 s in one directed run.

## Gaps of the simulation

| Gap | Check | Planted bugs |
|---|---|---|
| Short logs | Backlogs of about 2,000 slots, and a bound on held slots in every seed | `TakeoverInOnePass`, `CandidateNeverYields` |
| Request faults hit all nodes and ended early | Lasting faults of one kind on one node, and a bound on epochs | `LeaderOmitsFailingReads`, `StandbyProbesOnlyPuts`, `DeposedLeaderReplacesSuccessor` |
| Clients of a faulty node were excused | A new client for each lasting fault, which found [a bug](client-stays-on-node-without-store.md), and a bound on memory | `KeepClientsWithoutStore`, `ApplyPastMemoryLimit` |
| It starts above HTTP | `response_tests.rs` in `slotdb-store` | `FollowRedirects` |
| Commands are not simulated | `interruptions.rs` in `slotdb-store` | `PublishCopyOverAnyFloor` |
| No verdict of a pending write was discarded | All clocks step by two days while a follower is cut off | `ReportErrorAfterSkip` |
| Limits are constants | A listing that outlasts the layers in memory | `DiscardOldListing`, `ListingIgnoresReleasedWrites` |

Still outside the simulation, with tests of their own and no planted bug: a client's calls of several steps, a table that is replaced during a command, and the limits of pool indexes and replays.

## Changes that a second reader questioned

| Test | Change | Result |
|---|---|---|
| `restarted_follower_counts_its_start_up_unless_the_holder_of_the_lease_runs` | Its upper limits rose when it gained a stall | The limits are restored without the stall. With it, both limits of the takeover timeout move by 100 ms |
| `the_probe_needs_no_further_put_for_the_clock_after_slow_creates` | A delay replaced its hanging PUTs | It has both |
| The expected failure of [a partial purge](partial-purge-keeps-key-text.md) | Its replacement accepts exit status 4 with the text still stored | Kept. An entry under the hash chain cannot lose its text, so the command can only fail |
| `candidate_whose_fences_mostly_hang_is_replaced` | It became an expected failure, which is weaker | Its rule [deposed healthy candidates](sporadic-errors-depose-candidates.md), and was never released. The case is a known issue |
| The tests of `api/direct.rs` | [They raise the age of a search](direct-tests-need-a-recent-search.md) | Accepted: the assertions are the same, and no other test changes that setting |
| The expected failure of a late last lease | Its replacement requires a refusal only if the last slot is late too | Accepted: a correct leader of 0.3.0 leaves the same lease |
| `.ci/stores` | [Azurite starts its requests in order of arrival](azurite-accepts-no-connections.md) | The load and checks are the same, but the server is easier: unchanged, it fails 4 of 6 runs on a loaded machine. `docs/operations/stores.md` says so |
| Three tests of a newer format | A change of only the version now counts as damage, so they change a second byte | As strict. A fourth has a valid checksum |

## Restored after 0.4.0

| Check | Result |
|---|---|
| Each success of a client restarted its progress timeout, up to twice its length | One timeout again, as in `c140838`. The 2,100 fixed seeds pass. One test created its schema by eight writes with slots 2 s apart, which cannot take under 15 s; its set-up is now two scripts |
| The two planted bugs of the abort list | `abort_list.rs` catches both. The earlier guess, that the list protects only against an older successor, was wrong: a successor sequences an abort after a listing beside its fences, and the old leader can confirm the insert between that listing and the fences |
| Unreserved inserts were exempt from the race checks | They may lose only a race of 1 s again, by the rule of `c140838`. Only a test hook makes them, and it now skips an insert whose key is already written, as that release did |
| Two failover limits hold on their fixed seeds only | [Their traced causes are fixed](../failover-limits.md). The limit of 3.5 s still cannot hold at a tolerance above 1.4 s |
