# `import` wrote part of a file that did not fit the table

Known bug 6.3. Found by a tester, a model. Fixed.

**How it showed.** With one record of 6,000 against the schema, `--dry-run` passed, and the import wrote the batches before that record.

**Cause.** The check read only the file. Schemas and unique indexes were added to the leader, and not to it.

**Fix.** The check applies the table's schema, a pending one, and its ready indexes to each row, with the functions that the leader uses. It finds repeated unique values as it finds repeated keys.
A conflict with a row that the table already has is still found only by the write, as for keys.

**Cost.** Each row of a table with a schema or an index is parsed in the check too, which was not timed, and each unique entry takes 8 bytes.

**Test.** `import_writes_nothing_of_a_file_that_does_not_fit_a_schema_or_an_index`.
