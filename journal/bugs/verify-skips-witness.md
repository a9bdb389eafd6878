# `verify` passed a mirror that could not be promoted (6.1)

**Found by** a tester, a model: `leads/verify_ignores_damaged_witness`.

**Symptom.** With one bit of `witness` flipped, `verify` exited with 0, and `promote` failed.

**Cause.** `verify` had its own list of objects, and the mirror had not added its own. `predecessor` was missing too.

**Fix.** It checks `witness`, `primary` and `predecessor`, and for a mirror that is not promoted, that both witnesses exist, have its id and are attached.
A test takes the objects from the table in `docs/design/format.md`, so a new row fails until `verify` reads it.

**Tests.** `verify_names_each_object_in_the_table_of_the_format`, `verify_fails_for_a_mirror_that_its_witnesses_keep_from_a_promotion`.

**Cost.** `verify` of a mirror with `--witness` needs access to that bucket, as `promote` does.
