# The synchronous mirror, and automatic failover

An [asynchronous mirror](asynchronous-mirror.md) loses about 0.1 s of sales with its primary's region. The goal was to lose nothing that any client has seen, at a hold p99 of 150 ms with a round trip of 20 ms,
and to switch over without an error in any client. [The design page](../docs/design/mirror.md#synchronous-mode) has the rules.

## Where an answer waits

| Option | Price | |
|---|---|---|
| A node applies a batch only once the mirror has it, as [the first model](region-mirror.md) does | The tail, the takeover, the stream and the checkpoints must each tell committed from released. Several of that model's corrections came from this. A successor must evaluate on top of batches that it may not apply | Model-checked, not built |
| Write both logs at once | Saves 39 ms by calculation, but each takeover must reconcile two logs | Not built |
| Nodes apply as usual, and what leaves a node for a client waits | A strong read under load waits as a write does. Any new output must be classified, which an exhaustive `match` enforces. A node without a leader cannot learn the mirror's position | Chosen |

The mode is a setting in the log, and not in the claim or the witness. The mirror's own log then tells a promoter whether it is lossless, and a change of mode needs no takeover of the primary's log.
The price is a third mode between the two. With one step, the entry of `Async` can release answers while the mirror still says `Sync`, and the entry of `Sync` can precede a confirmed direct insert.

A promotion without loss keeps the positions, so it is two claims and no checkpoint, and watches and resends continue.

Clients follow only if they name the database. Answering every client with the primary's id was rejected: one that connects just after a lossy promotion would bind to an id that the node then drops.

## Result

`slotdb bench onsale --warmup 3 --duration 8 --mirror sync --fault region-loss` on an idle machine of 32 cores, with the mirror 20 ms away. Median and range of three runs; the holds are those of the 4 s before the fault.

| Load | Mirror slots | Hold p50 | Hold p99 | Lost | Selling again after, ms |
|---|---|---|---|---|---|
| The default, 15,000 writes/s | 5 ms, repeats up to 50 MB/s | 112 (112 to 112) | 142 (138 to 143) | 0 | 2,008 (1,682 to 2,856) |
| `--preset national --scale 0.3` | The same | 146 (144 to 151) | 316 (290 to 325) | 0 | 1,834 (1,588 to 2,570) |

Under the preset every hold waits behind the orders' values, because the mirror's slots have those inline and commit in order. The first limit left no room for a second copy of a batch, so the tail was that of the slowest PUT in flight.
The slots now start every 2 ms, with repeats up to 150 MB/s. With `--storage-profile s3-bucket --order-bytes 4000 --rate 8000`, that took holds from 176 / 335 to 143 / 257, in one run each on a busy machine. The goal is missed under the preset.
[Segments in both buckets](mirror-segments-and-routes.md) later met it.

## Checks

The model has one node, since nodes do not affect each other; with two it did not finish in 5 minutes. It has 2.1 million states with 4 entries, and had 5.8 million with 5 entries before the revocation was added. Each of its 9 planted bugs breaks a promise.
The simulation has 7 planted bugs for these rules. The audit promotes the mirror under load and faults, and checks every other promise across both logs.

| Bug | Found by | Fix |
|---|---|---|
| A leader that alone lost the stores kept leading through its peers' routes, which the mirror's requests lack. All writes stopped, and an automatic failover ended a primary with two healthy nodes | A tester, a model | It hands over |
| A watch that had moved to a node of the mirror stayed there, silent, while the primary went on without the mirror | The same | That node closes the connections of the primary's clients after the handshake |
| A client gave up at the old primary's seal, although a node of the mirror had just accepted it | The test of the switch-over, in 1 of 4 runs | A round of failures counts from the last handshake |

## Automatic failover

Both sides decide by one `If-Match` on the witness of the third bucket. The leader does not record a status there, but the last revision of the setting that promises nothing. That number only rises,
so a late PUT is harmless, and a return to `Sync` needs no write to the witness.
