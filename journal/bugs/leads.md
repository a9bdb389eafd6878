# Leads about c140838

Testers, all models, saw these once or read them from the code. The table has those that suggested a loss or a wrong answer.

| Lead | Result |
|---|---|
| `/v1/conflicts` returns 5 of 40 | Fixed: `conflict-list-ends-early.md` |
| `restore --time` before the creation restores nothing | Fixed: `cut-over-seals-before-checks.md` |
| The store's clock alone expires a hold | See `store-clock-alone-expires-rows.md` |
| Python's `scan(prefix=None)` returns the table | See `python-scan-without-prefix.md` |
| `add-token` removes rights | Fixed: `add-token-removes-rights.md` |
| Field checks of 34 MB pass the limit of 32 MiB | Confirmed from the code: the last row or check can exceed the limit by one value. The documents say so, since enforcing the limit would refuse transactions that 0.3.0 commits |
| With the store down, `status` exits with 0 and `SlotdbNoLeader` is silent | Not rerun. By the code, the exit status still depends only on the roles. `SlotdbStoreFailing` held, and `/readyz` now fails |
| `seal` makes nodes of earlier releases exit | See `seal-of-backup-or-earlier-format.md` |

The other leads concern latency, availability or leftover objects, and were not examined for this table.

## Leads about 0abbef7e

| Lead | Result |
|---|---|
| A token that gains a right restarts its slow native upload | Reproduced with `hashes/gained_rights_fail_upload`, and it breaks no promise: security.md says that the client sends its requests again. A 7 s upload ends as unknown at the timeout of 10 s, as with nodes of 0.3.0, and commits with a timeout of 30 s |
| A cursor beside a time replays history for each page | Fixed: `cursor-with-time-repeats-replay.md` |
