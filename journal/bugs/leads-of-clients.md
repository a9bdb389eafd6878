# Leads in the clients that were ruled out

Each came from the `drivers` tester, a model.

| Lead | Result |
|---|---|
| An empty body to `POST /v1/transactions` commits | Reproduced: it is the empty transaction, as `{}` is. The OpenAPI file of 0.3.0 declares that body optional, so a refusal would break a documented request |
| `watch` without `--after` starts early on a lagging follower | 0 of 10 runs with a paused follower, and 0 of 10 with one without peer links: its read waits for a barrier. It did [on a leader with a slot in doubt](command-takes-stale-position-as-current.md) |
| The id of a `create_index` whose index was dropped resolves as committed | That is the verdict of its log entry, as for a put whose row was deleted since. A call that sees the drop [no longer returns an id](create-index-succeeds-for-replaced-index.md) |

## Equal floats are different requests in Python and Node.js

`drivers/equal_floats_differ_between_clients` still shows it: Node.js repeats Python's keyed put of `20.0` or `0.00005`, and gets "a different transaction".

No promise is broken. A value is its JSON text, which is stored exactly, and the two clients send different texts. Readers can tell them apart: HTTP and
`export` return the text, and Python reads `20.0` as a `float` and `20` as an `int`. The repeat is refused, nothing is applied twice, and a lookup of the key gives the first verdict.

| Change considered | Why it was not made |
|---|---|
| One client writes the other's text | Its own retry of a keyed write or an insert from before its upgrade would be refused. Python would also read its `20.0` back as an `int` |
| Nodes hash canonical numbers | A stored key has only the hash of the original text, so retries across the upgrade would be refused |
| Nodes accept either hash | A repeat would be told that a text was committed which no row has, and keys from before the upgrade would still differ |

`docs/reference/transactions.md` now says what is compared.
