# `import --null` stored the NULLs of a dump as text

Found by the `interfaces` tester, a model. Script: `interfaces/import_null_option_corrupts_nulls`.

**How it showed.** After following the advice to pass `--null NaN`, every `\N` became the string `N`, and each NULL of PostgreSQL's CSV an
empty string.

**Cause.** The option replaced the format's marker.

**Fix.** It adds to the marker, which no format writes for a string. In PostgreSQL's CSV the empty cell is then ambiguous, and is an error
until an option chooses. One case of `postgres_formats_keep_nulls_and_escapes` gained that option.

**Test.** `import_dialects::a_further_null_text_keeps_the_nulls_of_a_dump` in `slotdb-cli`.

**Cost.** A CSV dump that was written with a `NULL` option and has empty strings needs `--empty-cells string`.
