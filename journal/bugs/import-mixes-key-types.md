# `import` mixed key types silently

Bug 2.9. Found by a tester, a model. Script: `adoption/import_mixes_key_types_silently`.

**How it showed.** The ids `999` and `"1,001"` became an integer and a string key. A total row whose first cell was empty became the order `Total`.

**Cause.** Value columns get one type from all their cells, but each key cell got its own, and nothing looked at the column. Only a record's first cell was compared with the labels of totals.

**Fix.** `key_inference.rs` checks each key column without `--type`. These stop the import and name the option: a formatted integer, unless the column has only other text beside it; a marker such as `#N/A` among integers;
and a word as the last key after integers, which finds a total in any language. The label of a total may be the first cell with text, or the key.

A file of only the key column looks like an export, so it skipped these checks and got a notice. A formatted integer with a comma, which a spreadsheet must quote, is now an error there too.
An export of only such keys needs `--type`, and one that mixes them with integers needs the default form.

**Rejected.** One type for the whole column would change the documented meaning of `007` beside `42`, so a repeat of an earlier import would write other keys. Such a column gets a notice.

**Test.** `import_dialects::key_column_of_integers_gets_no_string_key_silently`.

**Cost.** A column whose keys all look like `555 123 456` now needs `--type`.
