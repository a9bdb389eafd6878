# An import swapped the fields of joined files, and took `1e+05` for a string key

Found by the `exports` tester, a model: `exports/import_misreads_silently`.

**How it showed.** Two joined CSV files had their columns in different orders. The second header became a row, and the rows after it had swapped fields. A key that R had written as `1e+05` became a string. Neither gave a message.

**Cause.** A record was compared with the header only index by index, and only a zero fraction or a spreadsheet's `E+` marked a key as a possible integer.

**Fix.** A record with the header's names in another order is an error, and so is an untyped key that is a number with `e+`, or with `E+`, which the `cursors` tester, a model, found missing. `1e5` stays a string, because hexadecimal ids have that form.
A second header with other names still looks like a record.

**Test.** Five cases of the refusals in `cli/import_dialects.rs`, whose test failed without the fix.

**Cost.** Each record's cells are compared with the first name. Not timed.
