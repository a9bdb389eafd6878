# A bound such as `30000.0` deleted every integer key

Found by the `user` tester, a model. Script: `user/delete_range_bound_becomes_string`.

**How it showed.** `delete-range --start 30000.0` deleted 2,000 rows in place of 1,000, with status 0. An empty variable did the same.

**Cause.** Any argument that is not JSON or a canonical integer is a string, and strings sort before integers.

**Fix.** `delete-range` refuses an unquoted bound that is empty, has outer white space, parses as a number, or is a word for a boolean or
null. Refusing every unquoted string would have broken `--end 2027-01-01`. Reads keep the documented syntax.

The `copy_fixes` tester then showed that `2000,A` and `2000L` still deleted every integer key (`copy_fixes/check_compatibility`). Any unquoted
`--start` is now refused if the last row of its range does not start with a string.

The `client_fixes` tester found the mirror: `--end 2027` deleted every string key (`client_fixes/delete_range_end_becomes_integer`). It gets the same check.

**Test.** `write_targets::ambiguous_bound_deletes_nothing` in `slotdb-cli`.

**Cost.** Such a string needs quotes.
