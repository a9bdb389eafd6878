# An export changed the white space of a JSON value

Found by a tester, a model, on release 0.5.0.

**How it showed.** A value with line breaks came back with spaces, so the repeat of its insert was rejected in the copy. Both formats dropped the white space around a value.

**Cause.** JSON Lines has one line for a row, and the importer trims a cell.

**Fix.** Such a line also has `value_text`, which the importer stores if it matches `value`. So other readers keep `value`, and an edit of it counts. CSV quotes such a record, and the importer keeps what is within the quotes.

**Test.** `transfer::export_keeps_the_white_space_of_values`.

**Cost.** Such a line is about twice as long, and `import` of 0.5.0 refuses it. HTTP and `scan --json` still print a value on one line.
