# `import --total-rows skip` omitted a data row

Found by a tester, a model, in the fix for [mixed key types](import-mixes-key-types.md). No release has it.

**How it showed.** The record `,Sum,2`, with no title, the surname Sum and the key 2, was skipped silently.

**Cause.** The label of a total became the first cell with text, whatever the key.

**Fix.** A record with a key whose label follows empty cells stops the import unless the option is `keep`. Nothing tells it from a total whose key cell is a sum, so neither importing nor skipping it is safe.

**Also.** A file of only the key column, with `999` and `"1,001"`, has the bytes of an export of an integer and a string key, which must import back. It gets the notice that `"42"` gets there.

**Test.** `import_dialects::record_with_a_key_and_an_inner_label_is_never_skipped`.
