# A narrow read of the past was refused for the changes of other rows

Found by the `erasure_fixes` tester, a model: `erasure_fixes/narrow_history_read_is_refused`.

**How it showed.** An index scan, or a watch with previous rows, was refused if over 512 MiB of distinct rows had changed since the last retained checkpoint.

**Cause.** The replay kept every row that the query might read: the whole table, or the whole watched range.

**Fix.** If that is too large, the node finds the keys of one page and replays only those. A watch has them from the log. An index scan first replays its entries, in parts as a table scan does.
A page whose rows are still too large is cut to a quarter, down to one row. The wide replay stays the first attempt, because all pages share it.

**Test.** `an_index_is_scanned_although_the_changed_rows_pass_the_limit_of_a_replay` and `a_watch_has_previous_rows_although_the_changed_rows_pass_the_limit_of_a_replay`, with a limit of 4,000 bytes.
They replace an expected failure that used a get, whose own limit is far below 512 MiB.

**Cost.** Each such page replays the log since the checkpoint at least three times. Not timed, and not run at the real limit.
