# A named token read a dropped table with the same name

Found by the `user` tester, a model. Script: `user/named_token_reads_dropped_table`.

**How it showed.** After a table was dropped and created again, a token for the new table read the old rows with `--at-position`.

**Cause.** The check compared the table's name, whatever the position of the read.

**Fix.** A named token gets a past row, a key's rejection or a key's results only if the present table with that name existed at that position. The check runs on the
response, because only that has the position of a read as of a time. It uses the node's own catalog, so a follower that was cut off before the drop still served the old table to a token that was added after it.
A node now refuses a named token's watches and as-of reads until its state has been fresh at a time after it loaded the token. Loading takes two reads 400 ms apart,
and fresh means at most 300 ms old, so that state has every drop from before `add-token`. Other reads need a fresh state anyway.

**Tests.** `token_rights::named_token_reads_nothing_of_a_dropped_table_with_the_same_name` and
`token_ids::node_that_has_not_applied_a_drop_serves_a_later_token_nothing_of_that_table` in `slotdb-cli`.

**Cost.** A named token cannot read the history of its table once that is dropped. A node that has never been current refuses its reads of the past. Not timed.
