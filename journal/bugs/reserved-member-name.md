# A member name that `serde_json` reserves changed values and broke other callers

- **Found by** the `user` tester, a model: `user/reserved_member_name_breaks_interfaces`.
- **Symptom.** One row with `$serde_json::private::RawValue` made rejections HTTP 500, and stopped `log --json`, `export --key` and `import`. `decode_json` and keys replaced the object with its content.
- **Cause.** Stored text was parsed again as a `RawValue`, which refuses that name, or as a `serde_json::Value`, which interprets it.
- **Fix.** `JsonText` passes text through `serde_json` with the same marker and without that check, and `parse_tree` builds a tree that keeps such objects. Refusing the name on writes would have left the stored rows unreadable. The marker is private to `serde_json`; a change of it fails every JSON test.
- **Test.** The conformance case `no_member_name_is_reserved`, and `crates/slotdb-cli/tests/cli/member_names.rs`.
- **Cost.** A key in JSON is scanned twice, and `decode_json` parses a text with a `$` once for each level; not timed.
