# A cursor beside a time replayed history for each page

- **Found by** a model, from a lead: `cursor_with_time_repeats_replay`. It pages two concurrent HTTP scans with `at_time_ms` and `cursor`, at two times that follow the last retained checkpoint by 1.8 GB of rows.
- **Symptom.** After the first 512 MiB, each page took 6 to 9 s, and the scans had 136 and 137 of 438 pages after 75 s. None of those pages failed. Release 0.3.0 finished both in 17 s and 26 s in two runs. A single scan finished in 21 s.
- **Cause.** The fix of `cursor-ignores-requested-snapshot.md` resolved the time by reading the scan's first row. Each scan then needed two parts of a large replay, and a node keeps two in total.
- **Fix.** A get of no keys resolves the time. Both scans finished in 33 s on a loaded machine.
- **Test.** `a_cursor_with_a_time_scans_only_its_remaining_range`, which failed without the fix.
- **Cost.** None.
