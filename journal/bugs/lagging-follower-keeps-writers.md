# A follower behind a slow link kept its clients, and their writes timed out

- **Found by** the `indexes` tester, a model, with `lagging_follower_keeps_writers.py`: three nodes, 120 clients with all addresses, and one link from the leader at 400 kB/s.
- **Symptom.** 205 writes of 41 clients ended unknown in 60 s. After the fix none did, and the slowest took 2.4 s; 2.3 s with a leader of release c140838.
- **Cause.** Every message of the leader counted as a healthy link, however late. Heartbeats queue behind the batches, so the follower did not even know that it was behind.
- **Fix.** `Follower::is_link_lagging` compares the age of the latest answered ping with the link timeout plus the commit timeout. Such a follower reads the bucket while it has unanswered writes. If the leader grants the full credit limit, it also acts as a node that is cut off: it advises `Leave` and writes through the inbox. Elections do not see the condition, and no message changes.
- **Tests.** In `lagging_links.rs` of the simulation: `clients_leave_a_follower_whose_link_lags_in_either_direction`, `follower_with_a_lagging_stream_reads_its_verdicts_from_the_bucket` and `follower_whose_forwards_lag_writes_through_the_inbox`. `tests/late_heartbeats.rs` of `slotdb-cluster` shows that overload and a node's own stall move no client.
- **Cost.** A lagging follower with writes sends the store requests of a node that is cut off. A slow link *to* the leader drains once the clients have left, so the node gets clients again and the cycle repeats: at 8 kB/s no write failed, but some took about 3 s in every 10 s.
- **Limit.** While the leader has lowered the credit limit, no client moves, even if this follower's link is worse than the others. The follower then only reads the bucket.
- **Failed attempt.** Reading the bucket and moving the clients, without the inbox, left 16 unknown outcomes in the simulation for clients with one address behind a slow link to the leader.
- **Rejected without a run.**
  - Treating a late heartbeat as silence starts elections under overload.
  - A verdict of the leader, which can compare its followers, would wait in the same queue.
  - Reading the bucket without unanswered writes could keep the stream from ever catching up, if both share a saturated interface.
