# The lookup of a key at a retained position was invalid input after many unrelated writes

Found by the `histories` tester, a model. Script: `histories/past_key_lookup_is_invalid`.

**How it showed.** With over 1 GiB of rows changed since the last retained checkpoint, `lookup_key` at that position failed with "get fewer keys".

**Cause.** A rejection may show a row of any table, so the replay selected every table and every idempotency key.

**Fix.** The replay selects the one key. If its verdict is a rejection, a second replay adds the row that it names.

**Test.** `history::a_key_is_looked_up_although_the_changed_rows_pass_the_limit_of_a_replay` in `slotdb-store`.

**Cost.** A second replay for a rejection. Not timed.
