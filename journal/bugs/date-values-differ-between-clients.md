# One instant was two entries of a unique index

- **Found by** the `client_fixes` tester, a model: `client_fixes/date_in_unique_index_differs`.
- **Symptom.** Python and Node.js both held one seat under the unique index `(starts_at, seat)`. An index scan from Node.js missed Python's row.
- **Cause.** A `Date` in a value became a string with three decimals, and a `datetime` one with six. Indexes and field checks compare strings.
- **Fix.** Node.js refuses a `Date` everywhere, as it did in keys, and the error has both strings. Python's form is the only implicit one, and no stored text changes.
- **Options.** Only the last was built.

  | Option | Why not |
  |---|---|
  | Change either client's string | Old and new workers of one language would both hold a seat, and a write that is repeated across the upgrade would have other bytes |
  | Let nodes compare such strings as instants | Strings that differ would become equal for every user, and each index would need a rebuild that can find duplicates |
  | Refuse a `Date` only in operands, bounds and indexed fields | The writer cannot know of a later index or of Python's check of that field, so both would still answer wrongly |
  | Refuse Python's `datetime` instead | Keys already use its form, and three decimals cannot hold its microseconds |
  | A required setting for the format | It breaks the same programs, and one setting cannot match a database whose fields have both forms |
  | Refuse every `Date` | Chosen |

- **Test.** "a Date is refused wherever it could be compared with the string of another client" in `bindings/node/test/values.test.js`.
- **Cost.** The manual's promise that a `Date` is stored as its ISO string is withdrawn: a Node.js program with a `Date` in a value must call `toISOString()`. Rows that already hold both forms stay as they are, and a program that passes two strings for one instant still gets two values.
