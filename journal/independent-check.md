# An independent check of the promises

## Problem

The simulator and the benchmark's checker share authors and assumptions with the product. A promise
that both misread passes both. `dev/slotdb-audit` was written from the documented promises and the
public API, without reading either checker. `Promise` in `src/check/report.rs` lists all 30.

```text
cargo build --release -p slotdb-cli -p slotdb-audit
target/release/slotdb-audit run target/release/slotdb --runs 10 --duration-s 180
```

`promises_hold_under_random_faults` in the CLI's tests is a 20 s run, and
`promises_hold_under_overload_through_every_interface` an 8 s run with the options of the third check.

## Options

| Option | Result |
|---|---|
| Search for a linearization, as `porcupine-rs` does | Not built. Transactions and scans span keys, so the history cannot be split by key |
| Application invariants, such as a constant sum | Not built. A stale but consistent read passes them |
| Verify the order that the database reports | Chosen. Every verdict and read names a position, so one pass over a reference model checks every result, and positions are compared with real time |

Unknown outcomes are resolved, and a direct insert takes its position from the version of its row.
Verdicts carry no log time, so expiry is judged within bounds, and either answer passes where they overlap.

## Can it fail?

`tests/checker.rs` changes a correct history in one way for each promise. End to end,
`--faults pause,ignore-create-only` makes the store overwrite slots: a 30 s run gave 10,274 violations
of 18 promises.

## Findings

41 runs of 40 to 180 s recorded 975,000 writes, 889,000 reads and 1,269 faults, with 3 or 5 nodes, five
storage profiles, and both one slot at a time and overlapping slots.

| Finding | Evidence |
|---|---|
| A read-only closure at `Strong` missed writes acknowledged before it began. A strong read skips the uncommitted batches that its query does not cover, and the closure's later reads reused that position | 10 runs, all with overlapping slots. `--faults partition,lost-reply` is enough |
| Resolving the id of an acknowledged direct insert dropped the row, with no conflict listed | 3 of 3 in a separate probe, with the inserting node cut off from its peers |
| One unanswered table GET blocked a read for 30.5 s: `object_store`'s default timeout, with no earlier retry | A separate probe |
| Dropping SlateDB's runtime without closing it panicked a background thread | 1 run; the node survived |
| A direct row was invisible for 1.23 s, and the log stalled for 6.5 s and 10 s with a healthy node | 3 runs at load averages above 100 on 32 cores. With scheduling priority, the two seeds that stalled gave 1.4 s and 1.2 s. Starvation is the likely cause, not a proven one |

Since a closure's first read uses `Consistency::StrongSnapshot`, 5 further runs had no violation. In them
50 reads named a position below a completed one, so the precondition of the stale closure still occurred.

## Wrong guesses

- The first 12 runs missed the stale closure, because few transactions only read, and those read quiet
  rows. The figure `reads_below_completed_position` showed that the precondition occurred, which led to
  a transaction that reads an unused key and then the busiest rows.
- The first checker demanded a reason for each rejected closure. Its checks are not visible to the
  caller, and an optimistic transaction may always be rejected.
- Pauses of 7 s were meant to outlast garbage collection, which runs at most every 10 s and retains at
  least 5 s. Runs longer than 40 s now include faults of 20 s.
- A hung GET injected before a node started had no effect, since cache warming absorbed it and timed out.

## The second check

It followed the abort list, strong pages, reads on connection threads, scans of encoded blocks, relays,
redirects and the bindings' own socket I/O. The first workload reached few of these, so it got further tasks.

| Promise | Added |
|---|---|
| An insert is never both acknowledged and aborted | For each node, a client with one direct insert in flight, whose next id is therefore known. A client of the next node resolves that id from 60 ms before the insert until 160 ms after |
| A strong page is linearizable for the keys that it covers | Scans with a limit, from clients that never write. The recorder derives the covered range from the last row |
| A scan is a snapshot, and an index is complete once it is ready | A table of 6,000 rows that is overwritten and deleted in runs. Six indexes are built on it during the faults, and each is read in full after the final recovery |
| Exactly once across a change of writer id | `--burst-writes 400000`: one client starts them all at once |
| The bindings follow the Rust client's rules | `--worker-command` runs `workers/worker.py` (threads, forks, signals, cancelled tasks) or `workers/worker.mjs` (threads, terminated threads, stalled event loops). Each needs its package installed, and its calls join the same history |

The released binary fails the resolver race: two runs of 60 s lost 489 and 531 acknowledged inserts.

| Binary | Runs | Faults | Writes | Reads | Result |
|---|---|---|---|---|---|
| afd51f9 | 16 | 756 | 2.1 million | 2.6 million | No violation |
| 0d4974b | 39 | 2,250 | 5.3 million | 6.1 million | One stall of 6.02 s; one run lost its Node.js worker |
| 0d4974b or the release, drawn at each start of a node | 3 | 206 | 0.3 million | 0.6 million | 288 to 697 acknowledged inserts lost to resolvers, and nothing else |
| 6a5da42, which fixes that stall | 23 | 1,351 | 2.6 million | 2.6 million | No violation |

Runs took 60 to 120 s on 8 cores, with 3 to 20 nodes. On 0d4974b, 40,052 acknowledged inserts were also
resolved, 1,023 inserts were aborted in flight, four bursts changed their writer id, and the bindings made
620,000 calls. The slowest direct row was visible after 717 ms. On 6a5da42 the log still stalled for up to 4.1 s
with a healthy node. That is within the checker's 6 s, so those histories were not kept. `failover.md` has the causes.

| Finding | Evidence |
|---|---|
| A leader whose PUTs land while all their replies are lost stops the log, although the other nodes are healthy. Its slots make the followers drop their ranks, so they wait for the lease. It then writes the lease itself without learning so, which restarts that wait | `--seed 111 --duration-s 120 --faults outage,partition,lost-reply`. In a separate probe 9 of 12 trials stalled for 3 s. With the leader's peers also blocked for 2.5 s, 6 of 12 stalled for 3.5 to 10.1 s. The release stalled for 7.3 s in one trial. On 6a5da42 none of 36 trials stalled for over 1 s, and that seed's longest stall was 1.5 s; see `failover.md` |
| The abort list protects an insert only once every node is upgraded | The mixed runs. The changelog says so |
| A client with one write in flight leaves a cut-off node after 2 to 5 s. It misses the first 200 ms of redirects, because its write is still waiting | A separate probe, 3 of 3. Its writes took up to 0.9 s until then, and none failed. `client-failover.md` has the fix |
| A leader that loses only the store is replaced | The same probe, 3 of 3: the slowest write took 417 to 448 ms |
| The check against MinIO had begun to excuse a late fold after any transaction of 150 ms | A review of the changed tests. The option was removed |

Wrong guesses:

- A Node.js process that aborted looked like a defect of the new libuv code. A script without slotdb aborts
  with the same stack: V8 in Node.js 20 fails a check when a thread is terminated while it starts a module
  with top-level `await`. The run's other 4,097 violations were not examined one by one; those printed concern calls
  that the dead worker never reported. The worker now has no top-level `await`, and the same seed passes.
- A burst that took three minutes looked like a stuck client. The recorder was joining 400,000 tasks with
  `FuturesUnordered`; with a `JoinSet` it ends within the run.
- No violation does not mean no defect. While these runs passed on afd51f9, 100,000 simulation seeds found a
  stale read and seven stalls in the code of a few commits earlier.

## A node that ended without a message

One run at load average 169 lost a node whose log just ended. The load suggested the out-of-memory killer or a thread limit, but
the kernel's log had neither. Once the recorder printed exit statuses, it happened again at a load average near 12: SIGHUP, to a node
that a fault had stopped. The check ran in the background, and the shell that had started it exited during that pause. That orphans
the process group, and the kernel then sends SIGHUP to a stopped member. A script with one stopped and one running child confirmed
it. The first case had no exit status recorded, so that it was the same is inferred.

| Way to end | Before | Now |
|---|---|---|
| SIGHUP | Silent | Logged and ignored, unless standard error is a terminal |
| SIGUSR1, SIGUSR2, SIGXFSZ | Silent | Logged and ignored |
| SIGTERM or SIGINT during start-up | Silent, with status 0 | Logged with the signal's name, as at any other time |
| A panic on the node's thread or in an essential task, a damaged log | A message and status 1 | Unchanged |
| No descriptor for a connection | A warning; the node goes on | Unchanged |
| SIGKILL, SIGQUIT | Silent | Unchanged; the recorder and the benchmark print the exit status |

A process group for each node would have hidden the signal from the check only, and a paused production node would still die.

## The third check

It followed overload control, the timeout margin, and probes and compression on other threads. At 1,000 writes/s none of these run.

```text
slotdb-audit run SLOTDB_BINARY --seed 210 --runs 3 --duration-s 90 --overload-writes 30000 --http-callers 8 --embedded --tls --backups 2
slotdb-audit run SLOTDB_BINARY --seed 200 --runs 2 --nodes 5 --overload-writes 30000 --http-callers 8 --embedded --tls --backups 2 -- --max-pending-intents 500
slotdb-audit run SLOTDB_BINARY --seed 130 --runs 2 --duration-s 45 --overload-writes 100000 --http-callers 8
```

| Added | How |
|---|---|
| Overload | Eight clients start a wave of writes within 0 to 2.5 s, whatever the answers: counters, seat holds, inserts, races for new keys, and values up to 512 KiB. Each transaction increments a row of its own, so the final scan shows whether it was applied never, once or twice |
| Little CPU | The fault `starve` stops a node for 50 to 90 of every 100 ms. It is among the default faults. The second of a direct row does not count it, as `guarantees.md` states |
| HTTP | Keyed transactions, inserts on each route and scans, each to a random node. A 503 is never repeated, so any effect of it is a violation |
| Embedded node | One in the recorder's process, with the whole workload. It is shut down or dropped every 1 to 10 s |
| Backup | Taken during the faults and restored afterwards. Every table is compared with the model at the backup's last position, and every insert acknowledged before the backup must be in its log or inbox |

Six defects were planted, one at a time, to see whether a whole run detects them.

| Planted defect | Detected |
|---|---|
| A saturated leader refuses a submission and also accepts it | First run, 3 writes |
| A submission that waits for the send window is refused and also kept | First run, 16 writes |
| A probe ignores the rows written since it ran | First run |
| HTTP answers 503 for an unknown outcome | First run, 21 writes |
| A backup omits the inbox | First run, 6 inserts |
| The client reports a refusal after an attempt that may have been applied | Third run; the first with `--max-pending-intents 500` |

Runs took 40 to 120 s with 3 to 12 nodes, two or three at a time on 12 cores of a machine at load averages of 15 to 70.
Write calls include resolves. No run had a wrong answer, a lost or repeated write, or a refused write that was applied.

| Binary | Runs | Faults | Write calls | Not applied | Reads | Restores | Stalls over 6 s with a healthy node |
|---|---|---|---|---|---|---|---|
| Just before 08c6012 | 12 | 384 | 5.3 million | 1.1 million | 0.6 million | 11 | None; the longest was 2.0 s |
| 08c6012 | 15 | 590 | 9.4 million | 2.9 million | 0.8 million | 19 | Two runs: the first and third findings below |
| 3180d9a | 12 | 489 | 6.3 million | 1.6 million | 0.7 million | 15 | One run: the second finding. Otherwise at most 4.0 s |
| 935c97a | 10 | 379 | | | | | None; the longest was 2.8 s |

On 3180d9a the slowest direct row was visible after 798 ms. The release, in one run of the third command, kept 389 direct rows invisible for over a second.

| Finding | Evidence |
|---|---|
| Nodes that stall often elected no leader. Each stall of over 50 ms started the leader's silence again and raised the margin. Since 3180d9a a stall is subtracted from the silence | Third command, 1 of 2 runs of seed 130: after all nodes were killed the log stood for 50 s, although they had replayed it within seconds. That this was the cause is inferred from a probe without load, which restarts three nodes and pauses them for 400 ms of every 1.6 s, after 3 s of denser pauses. The release elected a leader in 4.8 s, 08c6012 none in 25 s, and 3180d9a in 6.3 s. With 150 ms of every 450 ms the release elected none either, and 3180d9a took 2.3 s |
| Under overload, a candidate that cannot reach the store held up the only healthy node for 9.0 s | Third command on 3180d9a, 1 of 2 runs of seed 130. The leader died, and the standby, whose store requests hung, was a candidate for 9 s with a margin of 816 ms. The third node followed it, left after 3.1 s, followed it again 3.5 s later, and never took over. Its own margin was not logged. The margin counted towards the candidate's stall, again towards its silence, and again towards the takeover. A simulation of that took 6.0 s, and takes 3.3 s since 935c97a applies the margin once. That this was the whole cause is inferred; three more runs of seed 130 had stalls of at most 2.5 s |
| Twelve overloaded nodes exhausted the 20,000 descriptors of the process that ran the emulator | Seed 121 with `--nodes 12`. The store accepted no connection, the log stalled for up to 7.2 s, and a node could not start. The same seed on 3180d9a passed, with about 5,300 descriptors at most and 880 in one node. Why the first run needed four times as many is unknown |
| One 409 from the store fails a backup, which must then start again in an empty prefix | 6 attempts, under the fault that answers 15% of requests with 409 |

Wrong guesses:

- A run with `--max-pending-intents 500` gave 16,138 violations. The node had refused 3,200 of the recorder's final resolves,
  which left those writes without a position. The recorder now repeats them.
- The first defect planted in the client was in a branch that no request reaches, so three clean runs said nothing about the check.
- The 50 s stall looked like the replay of a long log, since checkpoints had stopped. Reads during it already had the log's last position.

## The fourth check

It followed the one-round takeover, the election rule, the slot policy, zonal commits, the new scheduler and the live upgrade.

The audit's own changes were read first. They add zone faults, a model of `Replace`, and a failure for `Stored` on any route but `direct`; a restore is still compared
row by row. No limit moved. Two gaps remained. The audit's process faults follow each other by up to 4 s, while a takeover now takes 0.1 s. And its longest
fault, 20 s, no longer always outlasts a collection, whose deletes are spread over 20 s. So a second recorder and checker were written, in Python on the previous
release's built client. They share no code with the audit and are not in the repository.

| Part | Method |
|---|---|
| Order | Each transaction increments a row of its own, whose final version is its position. Verdicts, strong and local reads, watches and restores are compared with that order and with real time |
| Workload | Counters, seats with a TTL of 1.5 s, different inserts of one key on the default route, direct inserts with a read of the own write; 400 to 6,000 writes/s |
| Chained faults | The leader is killed, paused, shut down or cut off, or its PUTs are held, late or unanswered. The recorder follows the nodes' logs, and does the same to up to three candidates within 180 ms of `taking over the log`. 2 to 5 nodes, skew of 2 s, a retention of 5 s |
| Dense faults | The same without waiting for a commit in between, while 3% of all requests are delayed by up to 1.5 s or fail |
| Stale processes | A leader and then its candidate are paused for 48 s with their PUTs held |
| Zonal buckets | Both quorums; a bucket lost with the leader, for good or returning empty; two unreachable; a stopped regional copy; a setting and quorum drawn at each start of a node |
| Upgrade | From the release under load. The old leader is shut down, killed, or paused for 6 or 25 s with its PUTs held. Chained faults follow at once |
| Backup, seal, erasure | Backups start during takeovers and with every node dead. A seal races an impaired leader, and its restore is the final state. A deleted random value is searched in every object of all four buckets |

It can fail: each of 19 corruptions of a good record was reported under its promise. Emptying all three zonal buckets gave 1,503 violations, and a store that
ignores create-only PUTs gave one, a node that reported a damaged log.

| Round | Instrument | Runs | Faults | Writes | Reads | Restores |
|---|---|---|---|---|---|---|
| First, on 6c4e824 and 0113e58 | Audit | 15 | 575 | 1.6 million | 0.6 million | 24 |
| | Second checker | 59 | 3,461 | 7.8 million | 0.9 million | 131 |
| Second, with the fixes of expiry | Audit | 16 | 607 | 1.2 million | 0.6 million | 22 |
| | Second checker | 62 | 3,832 | 7.0 million | 1.1 million | 140 |
| Last, on cffd371 | Audit | 11 | 416 | 1.1 million | 0.4 million | 17 |
| | Second checker | 44 | 2,092 | 5.6 million | 0.8 million | 79 |

The audit's second round also used `gcs`, `degraded`, `tail` and `correlated`. No run lost, repeated or reordered a write, or returned a stale read.

| Finding | Evidence | State |
|---|---|---|
| A hold that joined a batch during a stall of the log expired early by the batch's age | 6 of 15 runs with dense faults; after the fix, none of 12, which include those 6 seeds | Fixed; see `log-time.md` |
| The upgrade stepped log time forward by 1 s, so live holds expired early | 1 of 8 upgrades at first. None of 6 after the fix, which include that seed | Fixed; see `log-time.md` |
| A node could not start on a store that accepts one write a second to a key. Once the reply to the probe's winning create was lost, each retry needed all three creates to be answered, and two were throttled | Audit, `--storage-profile slow --seed 418`. The node exited after 20 s | Fixed |
| On `slow`, a restart of all nodes can stall the log for longer than the audit's 6 s | The same seed: 7.5 s before that fix, and 6.2 s after it. After its last fault, the next leader needed 3.1 s to finish its probe, half of that for throttled deletes, 1.6 s to win the lease and 1.9 s to commit. On cffd371 all three runs on `slow` exceeded the limit: 7.0, 9.0 and 6.2 s with seeds 418, 2018 and 2118. Seed 2018 also waited for the probe; 2118 was not examined | A node no longer waits for the throttled deletes. The three seeds then stalled for 3.7, 5.0 and 3.8 s, on a machine of their own |
| Under overload, a candidate with a tenth of its CPU time took 8.9 s, and the one healthy node did not replace it | On cffd371, `--seed 2012 --duration-s 45 --overload-writes 30000 --http-callers 4 --backups 1`, beside three other runs on 8 cores: a stall of 8.4 s. Two more runs of that seed, without the backup and with 8 cores to themselves, stalled for under 0.9 s | Not reproduced. A standby that lags now loses its rank; see `election-rule.md` |
| A backup of a zonal database during a takeover failed its own verification with a missing slot | 1 run on 6c4e824 | A review had just found and fixed such holes. That this was the same fault is inferred; it did not recur |

Three changes of limits by others were judged:

| Change | Judgement |
|---|---|
| Erasure takes up to 40 s more | True for one leader and no backlog. A collection spreads the slots of earlier epochs, and each 100,000 objects, over another 20 s. The guarantee now says so. That is read from the code; the measured value was gone after 81 s |
| The fold takes under 1 s if a PUT takes under 100 ms | The fold also lists and reads, and the earlier wording covered those. The guarantee now names all three |
| The start-up test expects three probe objects instead of one | As strict: the count is exact, and a probe that starts over uses three new names |

A wrong guess: the early expiries after dense faults first looked like the upgrade's step again. Comparing each batch's time with the send times of its writes showed
that log time was right, and that single batches were old.

## The fifth check

It followed evaluation on workers, credit, placement, allocation, results, range deletion, watches of several tables, the archive, purges and retired writer ids.

```text
slotdb-audit run SLOTDB_BINARY --storage-profile zonal --tls --purge --history-retention-ms 3600000
slotdb-audit run SLOTDB_BINARY --overload-writes 20000 --backups 2 --retire-writers --history-retention-ms 3600000
```

| Promise | Method |
|---|---|
| An allocation takes the first available keys, and `exhausted` is true | A pool of 288 seats that changes, with TTLs, range deletions and increments that reject. Each transaction also creates a row with a TTL of a day, whose expiry gives the exact log time. With bounds alone the model could not tell which keys a commit without results took |
| Results | Every verdict, repeat, resolve and lookup is compared with the model. Results may be missing only beyond the retention or before a purge |
| Merged retries | Up to a fifth of a wave's transactions go through three clients with one idempotency key |
| A closure runs once for its key | Clients race for a key. The closure's put is recorded as a create, so the model rejects a second commit |
| Watches of several tables | They start at random past positions, and once at the oldest on the node that recovered from the bucket. Each previous row and expiry is compared with the model's versions |
| The archive | Reads as of random positions and times, refusals judged against the retention, incremental backups, and restores of the database and of the backup at a random position |
| Purge | It starts halfway through the faults. Then every object and cache file is searched for an overwritten random value, and for a live one as a control |
| Retired writers | Every id is retired every 4 s. Outcomes that can no longer be resolved are read from `slotdb log`, in which no id may appear twice |

`tests/checker.rs` corrupts a history for each new promise. Ten defects were also planted in the real binary, with one run each of at most 40 s:

| Planted defect | Violations |
|---|---|
| A worker's entry is validated by its first read only | 68,176, with `--overload-writes 30000` |
| A worker's entry is taken at another log time | 9,420, the same |
| A pool ignores earlier writes | 785 |
| An as-of read returns the end of its replay | 780 |
| A put over an expired row reports no expiry | 1,488 |
| A purge reports its end at once | 1 |
| The sequencer takes a retired id | 26,463 |
| A client sends a write that may have been applied under a new id | 19 |
| A retirement does not search the inbox | 3 |
| A node acknowledges a direct insert of a retired id | **None.** Only the simulation is known to find it |

| Finding | Evidence | State |
|---|---|---|
| After a purge, a stored rejection for an absent row read as `exhausted`, because the erased key was the empty one that marks an exhausted pool | Read from the code while writing the checker, then 2 of 2 runs. The simulation's oracle erases keys with the product's own function, so it agreed | Fixed: such a rejection gets the key `[""]` |
| A purge never finished on a node whose cache directory had been deleted while it ran. The node emptied its open file, but could not write the record of that | 2 of 2 runs waited for 240 s; the log of one was read | Fixed: without the record, the next process only erases again |
| A later page of a strong scan returned a row that had expired at a position which a cut-off node had already reported. The scan had skipped the batches in flight, because they expired no row of its first page. The previous release has the same code | 1 run. The simulation's oracle compared only the first page; it now compares the range, and finds the planted defect with seed 21 | Fixed: that first page waits for any batch with a later log time. The added latency, at most one commit, was not measured |
| A request that raced with `close` never ended. Tokio keeps a message that is sent while the receiver is dropped | 2 runs hung after closing their clients. A stress test hung in 6 of 6 processes within seconds; that the runs had this cause is inferred | Fixed: the driver closes its channel and drains it |
| A candidate with one void claim stayed a candidate for 144 s, until it was killed, while two other nodes led in turn. It answered no request, index builds did not finish within 60 s, and it was still writing a slot far behind the log's end after 18 s. The leader's collections failed on a missing checkpoint meanwhile | 1 run on 84c31d2, `--seed 6501 --duration-s 45 --burst-writes 300000`. 12 repeats passed | **Open.** The cause is unknown. A guess is that it never catches up with a writing leader, and has no rule to step down |
| On `slow`, stalls with a healthy node of 6.8 to 8.6 s | 4 of 19 runs, three runs to 8 cores. In the one examined, an impaired candidate held the lease for 2.2 s, and the cut-off healthy node then waited for the lease and took over in 1.3 s | **Open.** The documents state no bound; the audit's is 6 s |
| Direct rows were invisible for up to 1.08 s | 2 runs. In both, requests that a fault had delayed by 2 s can still have been in flight, but the audit restarts its second when the fault is removed | Probably outside the guarantee. The check is unchanged |

Runs took 40 to 70 s with 3 to 5 nodes, on `brief`, `s3`, `gcs`, `tail`, `slow` and both zonal profiles. No run lost or repeated a write, or applied a refused one.

| Binary | Runs | Faults | Write calls | Reads | Restores | Purges | Runs with a finding |
|---|---|---|---|---|---|---|---|
| 13ac7a0, with the audit before these additions | 40 | 1,410 | 6.8 million | 1.8 million | 38 | | 0 |
| With the two fixes of purges | 114 | 4,169 | 20.0 million | 5.5 million | 207 | 20 | 4, one of them the checker's error |
| 280931a | 80 | 2,857 | 14.1 million | 4.0 million | 150 | 14 | 2, and one more run hung |
| 84c31d2, with the fix of strong scans | 69 | 2,522 | 13.4 million | 3.3 million | 115 | 16 | 3, and one more run hung |

Tests that others had changed were reviewed:

| Change | Judgement |
|---|---|
| The oracle requires no results on a node's plain `Decided` | As strict for users: it still requires them in what the client reports, and in the log |
| The oracle treats a create and a delete in one transaction as no change | Right. The audit's model of watches agrees |
| The audit's `is_same_decision` ignored results | A gap, since nothing else in the audit compared them. `Results` closes it |
| `prepared.rs` replaced `probes.rs` | Stricter: it keeps the four cases, and compares every batch byte for byte with serial evaluation |
| The test of a flooding connection | One version lost the check that closing a connection drops only its own writes. The present one has it again. It no longer counts the refused writes exactly |
| The tests of the log share and the background share | New numbers for new rules, with bounds on both sides, except that one exact rate became a lower bound. No promise depends on them |

Wrong guesses, all in the checker:

- It took the TTL of a receipt from the transaction's allocation, which put log time a day ahead.
- It expected the delete of an expired row to report the expiry. That delete has no effect, and the reclamation reports it later.
- It looked up the later writes of a rejected row by the verdict's key, which a purge had erased.
- The search after a purge read each node's sparse cache file of 8 GiB. Three runs were ended for that, and nodes now get 64 MiB in this mode.

## Not covered

Damaged objects, field checks, idempotency key retention, builds of unique indexes, data larger than
memory, restores to a time, and token permissions. HTTP is called for transactions, inserts and one-page scans only.
Overload comes in waves, so it never lasts for more than a few seconds, and it comes from CPU, never from a saturated link.
A partition blocks all peer links of one node, so one-way partitions and a relay that loses only some links are left
to the simulation. The bindings' workers use no closure, watch or rejected transaction, and did not run in the third check. No defect was planted
in strong pages or in compression to show that a whole run detects it; for strong pages, `tests/checker.rs` shows that the checker does.

The fourth check did not cover real stores, one-way partitions, `--regional-only`, the loss of objects with a write quorum of 2, erasure on an idle database or of index
entries, dropped tables, or the scheduler's shares. Its second checker judges TTLs in real time only in runs without skew, and used no closure. The bindings of this
release did not run in it.

The fifth check did not cover `restore-table`, pools that are direct or whose rows expire, range deletions on a direct table or at their limits, watches of partial ranges or of
transactions larger than a page, history older than a few minutes, a purge beside retired writers or incremental backups, clients of earlier releases, or the bindings.
HTTP callers use none of the new operations. A client's changes of node are counted, but not told apart from failovers.
