# The CSV key `1.0E7` became a string

- **Found by** the `drivers` tester, a model, as a lead without a script.
- **Symptom.** `1.0E7` and `1.2345678E7`, which is how Java writes such ids as doubles, were imported as string keys without a notice, whereas `42.0` and `1e+05` are errors.
- **Cause.** An exponent without a sign was exempt as a possible hexadecimal id, which has no point.
- **Fix.** With a point it is an error too, until the column has a type.
- **Test.** `import_dialects::ambiguous_cell_names_its_line_and_the_option_that_gives_the_right_value` in `slotdb-cli`.
- **Cost.** Such strings need `--type COLUMN=string`.
