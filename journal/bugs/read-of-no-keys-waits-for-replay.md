# A cursor beside a time waited for the replay of another table

- **Found by** the `pages` tester, a model: `pages/cursor_time_waits_for_other_replay`.
- **Symptom.** A page of a 30-row table took 0.4 to 2 s instead of 0.01 s, and once timed out.
- **Cause.** Since `cursor-with-time-repeats-replay.md`, a get of no keys resolves the time. Every replay covers its empty filter, so it waited for the lock of the most recently used one.
- **Fix.** A read of no keys shares neither a replay nor a part that has keys.
- **Test.** `large_replays::a_read_of_no_keys_waits_for_no_replay` in `slotdb-store`.
- **Cost.** One empty replay for each checkpoint that such reads use.
