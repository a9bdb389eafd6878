# A read of the past panicked, or was refused, after many writes

Found by the `transactions`, `limits` and `operator` testers, all models: `transactions/history_read_panics`, `limits/retained_history_is_unreadable`,
`operator/purge_makes_history_unreadable` and `operator/upgrade_makes_history_unreadable`.

**How it showed.** A `get` at a position after 4 million small writes of its row panicked and got no response. After 1 GiB of writes, every read but a forward
scan was refused.

**Cause.** A replay keeps every version. Its only limit was in bytes, but its layer also holds only 2^22 batches. Only forward scans had a fallback, and nothing
caught a panic.

**Fix.** Each batch counts as at least 512 bytes. Past the limit, every kind of read keeps only the last write of each key, and reverse scans are answered in
parts too. A read that panics is refused as unavailable. [A later fix](narrow-history-read-is-refused.md) covers the other reads.

**Test.** `small_writes_reach_2_gib_no_later_than_the_batch_limit_of_a_layer`, `a_row_is_read_although_its_writes_pass_the_limit_of_a_replay` and
`a_read_that_panics_is_refused`. Two existing tests required the refusal of a reverse scan, and now require its rows.

**Cost.** Such a read replays up to 1 GiB in vain, and then the whole interval, for each position. Not timed. A purge and an upgrade still drop the checkpoints
that would shorten it.
