# A purge beside a node of 0.3.0 kept keys, or disabled that node

Found by the `purges` tester, a model: `purges/mixed_purge`. [Hashed keys](purge-keeps-keys.md) introduced it.

**How it showed.** With an old leader or checkpointer, `purge` exited with 0 and a deleted direct row's key stayed in the bucket. An old follower could not read the
new checkpoints, later took over, and failed every write.

**Cause.** Nothing told the releases apart. They have the same protocol versions, and only the manual advised against such a purge.

**Fix.** A new follower adds 1 ns to the interval in its pings, which 0.3.0 rounds away. A handshake would leave the release unknown for the first round trip.
- A leader with an old follower decides a new purge as invalid, whichever client sent it.
- Before it logs anything, the client sends a probe that 0.3.0 finds invalid. A new node refuses it beside an old leader or follower, and for a position that only an old purge has passed.
  The command probes the leader and each of `--nodes`, and does so again at the end, where a refusal is exit status 4.
- Once the database has a purge, an old follower gets no checkpoint duty and the last rank.

**What remains.** A released process cannot be changed. An old command under an old leader purges as 0.3.0 did. An old node that no one hears prevents no purge: restarted, it exits; resumed,
it can fail the requests of its clients, and take over when no new node runs. If it leads within the first checkpoints of a purge, the history can keep a key until the next purge, which [a waiting command reports](purge-led-by-earlier-release.md).

**Test.** `purge_refusals.rs`, `purge_probes.rs`, `purge_changes_nothing_while_the_leader_refuses_it` and `older_follower_loses_its_rank_and_the_checkpoint_duty_after_a_purge`.
On real processes, with the old node in each role, both releases' commands were tried through each node, and again after its upgrade.

**Cost.** `purge` waits one more timeout for a listed node that does not answer.
