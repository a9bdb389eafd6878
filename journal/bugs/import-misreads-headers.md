# `import` misread one column, repeated headers and a misspelled key

Found by the `interfaces` tester, a model. Script: `interfaces/import_single_column_skips_checks`,
`interfaces/import_repeated_header_with_bom`, `operator/import_takes_record_as_header`.

**How it showed.** Barcodes that a spreadsheet had rounded were stored from a file of one column. A header after a byte order mark became a
row. With a misspelled `--key`, a record became the header (found by the `operator` tester).

**Cause.** Every header of one name passed for an export's, the mark stayed in the first cell, and any line with the key's name was a
header.

**Fix.** An export has only integers and booleans as unquoted keys; anything else gets the ordinary checks, and a notice names a quoted key
that both could have written, which the round-trip test now admits. The mark is skipped before each record. A repeated header may differ in
case and in trailing cells. A line above the header with as many cells is an error.

Skipping a header in another case silently dropped a record such as `KEY,Label` (`client_fixes/import_skips_record_like_header`), so that is an error instead.

**Test.** `import_dialects::a_file_of_one_column_gets_the_checks_of_any_other` and
`a_header_is_never_a_record_and_a_record_never_the_header` in `slotdb-cli`.

**Cost.** A title with as many cells as the header needs an empty line below it.
