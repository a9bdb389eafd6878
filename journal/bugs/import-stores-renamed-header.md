# `import --columns` stored a header as a row

Found by a tester, a model, on release 0.5.0.

**How it showed.** With `--columns id,cents`, the header `id,total` became a row, and every amount a string.

**Cause.** A first line counted as a possible header only if it had all the names.

**Fix.** It is an error if it has some of them, in any letter case. A line with the names above it makes it a record. A header that shares no name with `--columns` was first left as undecidable. But the cells below it are evidence:
a first line of words, above a column whose other cells all have a digit, is now the same error (`header_inference.rs`). That covers numbers, dates and codes. If every column holds only words, or has a `--type`, nothing contradicts the option.

**Test.** `import_dialects::first_line_with_some_names_of_columns_is_refused` and `header_with_no_name_of_columns_is_refused`.
