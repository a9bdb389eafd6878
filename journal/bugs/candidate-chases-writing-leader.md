# A candidate chased a writing leader, and a backlog took quadratic time

Found by the `takeover` tester, a model: `takeover/kb1_candidate_after_network_outage`, `takeover/kb1_candidate_never_catches_up` and
`takeover/takeover_by_lagging_standby_is_quadratic`.

**How it showed.** After an outage of 8 s under load, a node stayed a candidate and answered nothing for most of a minute. A standby that took over
23,000 slots behind committed nothing for over 30 s.

**Cause.** Without a claim, nothing ended a candidacy. The floor was read only when every slot was known, so the tail released none, and each step
scanned all of them.

**Fix.** A takeover works in passes of 512 slots with a floor check between them, and reads old slots before it fences them. A node's candidate
steps down when it finds a later epoch that has committed, or its predecessor 1,024 slots past its start. It does so only when no fence is in that leader's
way, and it reads a later epoch before it fences it. A seal does not yield.

**What failed.** A pass first ended when its own slots were known. The slots of a void claim then filled the next pass, and the floor was read for ever.
The model check found that as a search without end.

**Tests.** `crates/slotdb-log/src/epoch/tests.rs`, whose four tests failed without the passes and the yielding. The model check has passes of 1 and 2 slots.

**Cost.** One GET for each 512 slots, and one round of GETs when a candidate meets another's claim. A candidate that yields to a leader which has since died
leaves the election to the lease. Not timed.
