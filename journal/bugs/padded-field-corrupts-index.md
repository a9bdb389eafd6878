# White space around an updated field corrupted an index

Found by the `transactions` tester, a model. Script: `transactions/padded_field_corrupts_index`.

**How it showed.** An update to `5\n` from the Rust client put the entry under "array or object". No later write removed it, and scans
failed once the row was gone.

**Cause.** The updated document kept the untrimmed text as the field, whereas a stored value is trimmed when it is scanned.

**Fix.** `Document::replace_field` trims. `index-violations` compares a ready index with its table, and the error of an entry without a row
names the repair. Checking only the order of an index scan would miss a misplaced first entry, so each row is looked up.

**Test.** `fields::white_space_around_an_updated_field_changes_no_index_entry_or_increment` in `slotdb-txn`;
`indexes::an_index_that_a_padded_update_damaged_is_found_and_rebuilt` in `slotdb-cli`, on a database that 0.3.0 damaged.

**Cost.** `index-violations` of a ready index sends one read for each row. Not timed.
