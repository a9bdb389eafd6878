# Calls of several steps reported "refused" after a change

Bug 2.4, without the commands of the mirror, `seal`, `restore` and `promote`. Found by two testers, both models.
Scripts: `views/refused_open_creates_subscription`, `adoption/failed_purge_moves_subscription_position`.

**How it showed.** An `open-subscription` that returned 403 had created a subscription before a purge. A `purge` that exited with 1 had moved another consumer's subscription.

**Cause.** Each step passed on its own error, which describes only that step. Both calls also wrote before they checked: `open` compared its start with the purge afterwards, and `purge` moved each subscription as soon as that one was ready.

**Fix.** These are the calls and commands with more than one step:

| Call | Checked before the first effect | Effects | A later failure |
|---|---|---|---|
| `open_subscription` | The name, the tables, and now the start against the purge | The table; the row; after a concurrent purge, a move or a delete | Now an unknown outcome |
| `start_purge` | The version, and now the mirror, the right to purge and every subscription | Now one transaction that moves up to 1,000 subscriptions; the purge | Now an unknown outcome |
| `purge` | The same | Then it waits for the erasure | Status 4 |
| `create_index`, `set_schema` | The definition, by the leader | One entry; then it waits | An unknown outcome. A build or a check that fails is invalid: it changes no row and no rule, and stays in the listing |
| `import` | The whole file, the table | Batches | Status 4 once a batch may have committed |
| `restore-table` | The source, the name | The table, batches, indexes, the schema | Status 4 |
| `delete-range --batch-size` | The bounds | Batches | Status 4 |
| `drain`, `transfer-leader` | The version; the token, by the node | The request, which it repeats until the node is done | Now status 4, where a timeout had 1 |
| `security init`, `add-token` | The files that exist, the rights | The files; then they print | Now status 4. `init` has 0 if only its instructions are lost |
| `backup` | The destination | Objects of a copy that counts as unfinished | Status 1: the database is unchanged, and an earlier backup stays usable |
| `resolve_intent` with a key | Nothing | Aborts the send; resolves the key | Its own error. It changes no row, and may be repeated |
| `acknowledge_subscription`, `retire_writers`, closures, `force_purge` | Reads | One write | None is possible |

`import` and `restore-table` can use an idempotency key as a marker before they exit with 1. That changes no row or table.
`open` also took a subscription that another caller had just created for its own, and could delete it. It now deletes only the version that it wrote.

**Rejected.** A purge that moves no subscription: the leader cannot tell that a subscription's tables had no change, and the consumer's watch would start in erased history.
A fourth kind of error: built clients have three, and `create_index` already reports a failed wait as an unknown outcome.

**Tests.** `interruptions.rs` in `slotdb-cli` cuts each call off after every message in turn. After status 1 the tables, rows and purge position must be unchanged, and after 4 a repeat must finish. Before the fix, `open` and the purge failed it.
`schemas::a_call_that_the_token_cannot_finish_changes_no_subscription` and `schemas::a_purge_that_one_subscription_prevents_moves_no_other` cover rights and preconditions.

**Cost.** A new subscription reads the retention once or twice more. A purge at a given position logs one more entry if there are subscriptions.
