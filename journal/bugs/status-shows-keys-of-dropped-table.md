# `status` showed a named token the keys of a dropped table

Found by a tester, a model, on release 0.5.0.

**How it showed.** For up to 4 s after a table was dropped and created again, a token for the new table got the old one's hot keys.

**Cause.** A sample has only the table's name.

**Fix.** A window records the log position at its start. A named token gets the keys of a table only if the node's catalog has had that table since then.

**Test.** `diagnosis::hot_key_of_a_dropped_table_is_hidden_from_a_named_token`.

**Cost.** A named token sees no hot key in the first 4 s of a table or of a node.
