# The evidence about clocks goes into the log

It replaces the mechanism of `log-time.md` and of the entries in `bugs/` about `clock-reading`, `time-lags`, the period check and the lease's flags. `docs/design/log-time.md` has the rules.

## Problem

Release 0.4.0 had four known issues about time, and a tester, a model, found three more bugs:

- After a suspension, a hold of 25 s ended in 0.6 s, and a resumed node served a purged value. All clocks were right. `CLOCK_MONOTONIC` stops in a suspension.
- `restore --time` omitted 7 s of acknowledged writes. Only a log time that was behind made a time invalid.
- Rows expired early while all GETs failed, times selected later writes after a restart, and right times were refused for good.

The last three had one cause. Commits went to the log, the evidence about their clocks went to three other objects, and reading the store's clock took a GET.
Each of those could fail while commits continued, and a successor had to guess. Each repair had added a case: `LogClock` had 19 fields, and `sim/clocks.rs` had 11 expected failures.
`bugs/restart-resumes-from-stale-lease.md` even proved that no fix exists. That proof needs two runs that leave equal objects, and with a record in the batch they differ.

## Options

| Option | Result |
|---|---|
| A slot's `Last-Modified` | It needs a GET, and is only an upper bound, so a late PUT looks like a slow clock. Archives and backups get new times |
| The `Date` of each response | Chosen. It costs no request, and the sender knows both bounds |
| A record in the log | Chosen. It commits with the writes, and every copy of the log carries it |
| Clients' clocks as a third vote | Any token could then end a hold early |
| An interval for each batch, and expiry by its lower end | A step of a day extends holds by a day, and the batch header is hashed |
| A starting leader waits for another machine's clock | Two machines with one wrong time server would outvote a right store, and end a hold early. A late expiry only keeps a seat off sale |

## What changed from the first design

| First design | Now | Why |
|---|---|---|
| The record has the monotonic offset and the boot id | They stay in the lease, which counts only where it matches the record | With them every epoch logs a record. Without them, right clocks never do, so no position and no takeover changes |
| The store's time is the wall clock whenever that is in the sample's range | A point that moves only when the intersected ranges exclude it | With a constant skew below 1 s, the first rule alternates between two values, and an idle leader commits for each |
| A step of the store is a difference above an eighth of the interval plus the previous width | A new range that misses the old one | The last sample's width says nothing about drift that earlier slow samples have hidden |
| Only a clock that is ahead makes times invalid while unconfirmed | Either direction | A log time that an earlier release has left ahead looks the same |
| A lag of 0 is restored by a step of up to 1.5 s | Any lag is, by 1.5 s less that lag | See the last wrong guess |

## Wrong guesses

- The invalid period began at the time of the record's batch. In a takeover with direct tables that is the time of the previous batch, so a downtime became invalid.
  `time_within_a_closed_lag_is_refused_and_other_times_are_not` failed. It now begins no earlier than the takeover.
- The peers' range corrected the store's time whenever the wall clock was outside the store's range. With a store 300 ms ahead, three idle nodes logged 12 records in 100 s
  (`constant_skew_adds_no_entries_to_an_idle_log`). It now does so only if the peers contradict the wall clock.
- A returning third clock could step log time by 1.5 s back to a lag of 1.9 s, which hid that the lag had been 3.4 s. The model found an accepted time that was 3,377 ms off, in 1 of 5,000 seeds.
- Two wrong machines outvoted the store, and logged a lag of -108 minutes. Their right successor kept that lag, since its wall clock explained the step (1 of 12,000 seeds). Now only the store can.
- At cluster version 4, a node that started within a lag dated it from the last batch, and accepted the earlier times (6 of 12,000 seeds, in which the simulated node also lacked the lease at its start). It now dates a lag from the last time that it saw to be accurate.
- A candidate's lease had a reading from before its `renewed_at`. The next start took the difference for a step of the wall clock, and log time was up to 200 ms late with right clocks (2 of 20,000 seeds).
- The peers' time was the end of its range nearest to the store's, which moves by 125 ms between two votes. With two skewed machines an idle leader logged over two records a second,
  and the simulation's erasure check, which needs an idle log, failed (1 of 5,000 seeds). It is now the point nearest to the last real time.

A tester, a model, then found four more:

- A write that had reached the scheduler before the claim got the last batch's time if a pause came between the two, and a seat was held twice. Writes now stay with the leader until its sequencer runs.
- `time-lags` was read once, at the start, on the guess that a follower sees each later lag itself. A paused one does not. It is now read again for such a read and for the raise.
- A new database started at the lower end of the store's range, so a store 1.5 s behind made every time invalid.
- A start took a wall clock 0.9 s ahead for a step, and lost the width of a sample. Restarts between two such machines added up to a lag of 3.2 s.

## Results

`clock::model_tests` with `SEED_COUNT` 5,000: one wrong clock, drift of up to 10%, steps of up to a day, pauses, restarts and reboots. The worst cases, for a TTL of 60 s and beyond the 1% of a closing lag:

| Third clock | Early expiry | Late expiry | Error of an accepted time | Times refused |
|---|---|---|---|---|
| Any, and all clocks right | 0 | 0 | 0 | 0% |
| Always, except at a start | 0.9 s | 30 s | 2.1 s | 28% |
| Half of the time | 1.8 s | 37 s | 2.6 s | 33% |
| Never | 2.3 s | 37 s | 2.8 s | 40% |

The late cases are steps and drift during a downtime, where the readings fit two faults. The model has no slow requests and no change of machine; the simulation has both.

Of the 11 expected failures in `sim/clocks.rs`, 6 pass with their limits. The other 5 have readings that fit two faults, and now assert that rows are late by at most the fault, and that the time is refused.

## Checks that changed

- The limit on log time's lead has lost its 1%, and is that of 0.3.0 again.
- 0.3.0 accepted every error of a read as of a time, and 0.4.0 a refusal if any clock was ever wrong. Now a clock must have been wrong by that time.
  No refusal at all is not possible: one node cannot tell a slow machine from a fast store. The oracle also compares each accepted time with the true times of the writes around it.
- `run_discarded_verdict` waits 3 s instead of 1 s before all clocks step. It relied on log time following that step late, and lost its precondition in 15 of 30 seeds.
- `assert_harmless` searches 100 seeds instead of 10 for one that sends each kind of request. `GET resume-slot` occurs in 2 of 30, before and after this change.
- The tests of the clock probe, the period check, the votes and reads that wait for `time-lags` went with their code. `clock::tests` has the conversion's cases.

## A follower that was behind, at cluster version 4

The tester, a model, confirmed a lead from reading. After 70 s without lease and checkpoint PUTs, a restarted follower compared the lease with the head of its old checkpoint, found no period without a reading, and as the next leader erased the evidence.
Comparing with the leader's present time instead would refuse every downtime. So the leader now sends the period that it has inherited, answers only once it knows it, and a follower trusts a lease that is marked as inherited.

## What remains

- A hypervisor that hides a pause from `CLOCK_BOOTTIME` breaks the staleness bound. If it hides the pause from the wall clock too, log time lags by it.
- The last minute of a 0.3.0 leader whose last slot landed over 2 s late, and 16 s or more of a 0.4.0 leader that stored no reading, become invalid even if their clocks were right. A slow leader leaves the same objects.
