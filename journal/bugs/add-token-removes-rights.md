# `add-token` silently removed the rights of an existing name

A lead of the testers, all models, without a script.

**How it showed.** `add-token shop --allow-resolve` left every token of `shop` without its tables, and exited with 0.

**Cause.** Any given rights replaced the stored ones.

**Fix.** The command fails unless they include the stored ones, or `--replace-rights` is passed. Merging them would have left no way to reduce rights,
and would silently keep those that an existing script means to remove.

**Test.** `token_rights::add_token_removes_rights_only_on_request` in `slotdb-cli`.

**Cost.** A script that reduces rights must pass the flag.
