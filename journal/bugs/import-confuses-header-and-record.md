# Import stored a header after a byte order mark, and skipped a record as a header

- **Found by** the `pages` tester, a model: `pages/value_cases bom` and `columns`.
- **Symptom.** Status 0 in both cases. In joined dumps with byte order marks, the second header became a row and reordered columns were swapped. The CSV `en`, `id`, `fr` with `--columns id` lost the row `id`.
- **Cause.** The check for a dump's second header compared the mark too. CSV skipped repeated headers in a file without one.
- **Fix.** That check ignores the mark, which is still kept in data. In a file of one column that starts without a header, every line is data. A CSV record with all of several names is still skipped as a header.
- **Test.** `second_header_of_joined_dumps_is_refused_after_a_byte_order_mark` and `name_of_the_only_column_is_data_in_a_file_without_a_header` in `slotdb-cli`.
- **Cost.** If a one-column part with a header is appended to one without, that header becomes a row, as in a dump.
