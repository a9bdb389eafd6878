# The second header of joined dumps became a row

- **Found by** the `drivers` tester, a model: `drivers/joined_dump_header_becomes_row`.
- **Symptom.** Status 0, with the header as a row and all numbers as strings. After a header in another order, fields were swapped.
- **Cause.** The formats of PostgreSQL and MySQL were exempt from the checks for headers.
- **Fix.** In a dump that starts with a header, a record with its names is an error. So is a first line that has those of `--columns` in another order or case. Skipping it, as in CSV, could drop a real row: a dump writes both alike.
- **Test.** `import_dialects::second_header_of_joined_dumps_is_refused` in `slotdb-cli`.
- **Cost.** A table with a row that equals its column names needs a dump without a header.
