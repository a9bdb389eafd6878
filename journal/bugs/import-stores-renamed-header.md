# `import --columns` stored a header as a row

Found by a tester, a model, on release 0.5.0.

**How it showed.** With `--columns id,cents`, the header `id,total` became a row, and every amount a string.

**Cause.** A first line counted as a possible header only if it had all the names.

**Fix.** It is an error if it has some of them, in any letter case. A line with the names above it makes it a record. A header that shares no name with `--columns` cannot be told from a record.

**Test.** `import_dialects::first_line_with_some_names_of_columns_is_refused`.
