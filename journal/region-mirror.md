# Region mirror: the rules, checked on the real log

[The asynchronous mode](asynchronous-mirror.md) is built on these rules, and [the synchronous one](synchronous-mirror.md) on others. This entry records the safety rules of both as the first model checked them, and what the check changed. The rules that were not built have since been [deleted from it](fence-old-primary.md#the-model).

## Problem

Losing the bucket's region loses every write since the last backup. In the design, a **mirror** is an ordinary log in a second bucket, with the same positions and entries.
The primary's leader also leads that log, with a second `Epoch`, and appends each committed batch to it. A promotion is an ordinary takeover of the mirror's log.

A first model passed in 24.9 million states. Its logs had a window of 1, in which a claim is its own fence, is always valid and ends exactly the epoch that its sender has read.
None of that holds for the product, so the question was whether the rules survive the real window and takeover.

## Terms

A claim gains a **view**, which counts promotions, a **mode** (`async`, `sync` or `copy`) and a **released position**. A batch is **released** when nodes may apply it.
The **witness** is one object, `(view, claim slot, status)`, in the mirror's bucket or a third. Its status is `promoted`, `synchronized` or `detached`, in that order.
The **fork** is the `start` of the promoting claim. A promotion is **lossy** unless the witness said `synchronized` for the view that it ends.

## Result

The design survives, with six corrections. Each is a reading that the first rules allowed, and a planted bug whose counterexample the search finds.

| Correction | Planted bug | Counterexample |
|---|---|---|
| A batch counts only once the node has passed its claim | `BatchTakesModeFromCursor` | The tail returns the batch of a slot that proves its epoch valid, even if the claim is unread. The cursor then has the previous epoch. A reader applies a `sync` batch as `async`, or takes a promoted leader's batch for a copy and releases its own batch of that position |
| A `sync` claim records the released position | `ReadMissesAsyncClaim`, `SuccessorReleasesEarlierBatches` | A round passes an `async` claim and the next `sync` one together. The reader withholds the batch that the first released, and a strong read misses it. Releasing everything before a successor's claim loses a batch instead |
| View and mode are decided for each claim, from the epoch that it names | `CopyChecksFirstPredecessor`, `SuccessorKeepsModeOfFirstPredecessor`, `ModeChangeAfterAnyPredecessor` | An `Epoch` reads slots while it fences, and names whichever epoch it finds live. An old leader thus takes a promoted log back, or ends a successor's `synchronized` epoch with the `async` claim that was meant for its own |
| A change of mode counts the batches up to its claim's `start` | `ReturnIgnoresBatchesInFlight`, `SwitchOverIgnoresBatchesInFlight` | Batches in flight land or are inherited during the takeover. The mirror lacks them, and is recorded as `synchronized` or becomes the primary |
| Only a valid claim changes the witness | `RecordBeforeClaimIsValid` | A `sync` claim is void, its sender has recorded `synchronized`, and an `async` successor goes on |
| Only a log's own leader turns it into a mirror | `CopyEndsOldPrimary` | The first M2 allowed `copy` in `v + 1` after any primary epoch. The promoted leader sends that claim to the failed primary, which has batches past the fork |

## Rules

Every rule of `docs/design/protocol.md` applies to each log separately.

| Rule | Statement | Other planted bugs |
|---|---|---|
| M1 Copy | Only committed batches are copied, in order, from the written head of the `copy` epoch. Each is sealed again for that epoch | `CopyUncommittedBatch` |
| M2 View | Before each claim, its sender checks the epoch that the claim names. `copy` in `v` follows only `copy` in `v`, except by M9. `async` or `sync` in `v` follows those two in `v`, or `copy` in `v - 1` by M8 | |
| M3 Release | A node ignores the batches of an epoch whose claim it has not passed, in both logs. In `async` and `copy`, committed means released. In `sync` or after a seal, so are the batches up to the claim's released position, and those that the mirror has committed in `copy` epochs of that view. A `sync` claim or a seal repeats the released position of a `sync` predecessor, and otherwise has its own `start` | `ReleaseBeforeCopy`, `SealReleasesBatches` |
| M4 Proof | In `sync`, a leader's read needs a proof from both logs, and waits for the unreleased batches. A node without a leader reads the primary's log to its end and then the mirror's, and is current only if that is a `copy` of its view | `ProofFromPrimaryOnly`, `ProofFromMirrorOnly`, `ReadIgnoresPromotion` |
| M5 Witness order | The witness only increases, by `If-Match`. A leader records a status only once its claim is valid | `WitnessRecordDecreases` |
| M6 Detach | A successor keeps the mode of the epoch that its claim names. `async` follows `sync` only if the claim names its sender's own epoch, for which the witness has shown `detached` | `DetachWithoutWitness`, `DetachOnEarlierRecord` |
| M7 Return | `sync` follows `async` only if the claim names its sender's own epoch, with the direct path closed and every stored insert committed. A leader records `synchronized` only in `sync`, once the mirror has committed the claim's released position | `ReturnBeforeFold`, `SynchronizedInAsyncEpoch`, `SynchronizedBeforeCatchUp` |
| M8 Promotion | A promoter first raises the witness to `promoted` in `v + 1`, which records whether that is lossy. A node that reads this may claim exactly that view | `PromoteWithoutWitness`, `PromoterClaimsLaterView` |
| M9 Switch-over | `copy` in `v + 1` follows `sync` only if the claim names its sender's own epoch, and the mirror has committed the claim's `start`. M8 follows | |
| M10 Old primary | A lossy promotion also raises the witness, so a node that starts in the old primary sees the higher view. A leader that sees it seals its log | `LossyPromotionSkipsWitness` |
| M11 Segments | A batch is copied only after its segments have landed in the mirror | `CopyBeforeSegment` |

## The model

Each log is the `System` of the log's own model: the real reader, takeover and writer, with that model's bucket and oracle. A node is a process in both.
The product is unchanged. The model keeps a claim's new fields in a table by epoch id, and withdraws a claim that M2 forbids before its PUT is sent.

In every state, a mirror is a prefix of the other log, and whatever any node may apply lies on one chain. While the witness says `synchronized`, both logs have all of that.
A lossless promotion loses nothing, and the old view reveals nothing past its fork. A strong read includes what was revealed before it started.
Each test also names the events that one execution must reach, such as a discarded batch before a promotion, or a switch-back.

A node follows a short list of actions. A takeover sends its claim beside its fences, after them, or after twice as many. The window is 2, except where a test says otherwise.
Most searches answer a request as soon as its result can no longer change, and leave other orders of responses to the log's own model and to the random walks.

No property fails, and each of the 26 planted bugs violates one.

| Search | States |
|---|---|
| The 21 searches of the ordinary tests, with 1 to 3 nodes | 223,043 |
| Long mode: a successor continues the copy after a gap in either log | 687,791 |
| A successor races with a promoter | 268,737 |
| Two promoters race with the copy | 47,070 |
| A promotion with a lost response in each log; with a window of 3 | 96,370; 396,926 |
| A promotion against a detach, with every order of responses and a raised floor | 35,778 |
| A switch-back with two buckets, lossy promotions allowed, and actions out of order | 856,308 |

Four more scenarios have four nodes, windows of 2 and 3, lost responses and collection. Each gets 1,000 random walks, and 100,000 in the long mode.
A promotion with a window of 3 and also a lost response did not finish in 200 s, so only the walks cover that.

## Wrong guesses

- **A copy epoch's batches after a gap looked dangerous.** They are not, because a copy is sealed again: its hash chain belongs to its epoch, so a later epoch never chains onto them. The searches reach such discards before a new copy epoch and before a promotion.
- **So did a takeover that discards a batch which the mirror has.** M1 excludes it: the mirror has only committed batches, which no valid claim drops. A promoter may inherit announced copies, since those are committed in the primary.
- **M2 was expected to change the rule for a valid claim.** A claim is void unless it names the live epoch, so its sender's check of that epoch is enough, and `validity.rs` can stay as it is.
- **M1 had a leader step down if the mirror is ahead of it.** The model's leaders go on, and no property fails. It is only a sign of being deposed.
- **At first, each node had one kind of takeover,** and the search missed the three planted bugs about a later predecessor. With the fewest fences, a late candidate mostly loses its claim's slot to the rival. It names the rival's epoch only if its fences reach further.

## Not checked

Seeding, and with it a first claim without a predecessor; replaced mirrors and `--force`; purge; zonal epochs; log time; clients, resends and skipped positions; timers and liveness.
A node never restarts with an empty tail. A seal is a claim without a successor. A checkpoint may cover unreleased batches, and has no contents. The archive has every committed batch.
The direct path is one insert with an assumed proof. Of M10 the model checks only what a starting node would read, and of M11 only the order of PUTs.

## Advice for the builder

- Decide view and mode in `Epoch::start_writer`, which knows the predecessor and `start`, and end the epoch if M2 forbids the claim. A field of `Candidacy` is fixed too early. `mirror/claim.rs` has the rule.
- Put view, mode, the released position and `is_lossy` in the claim and in `LiveEpoch`, so that checkpoints and a leader's cursor carry them. Stop `LogTail::poll_committed` at an epoch whose claim is unpassed, or repeat the fields in each data slot.
- Keep one `LogTail` for the mirror across copy epochs. Its `claimed_below` is all that stops a node from using one epoch id twice.
- A copy takeover fences before it learns of a promotion, and those fences depose the promoted leader. That is safe, but costs a failover each time. Read the mirror's log first, and never retry after a higher view.
- Stop new batches and let the mirror catch up before a switch-over, or M9 forbids its claim after the fences have ended the epoch.
- The cursor of a node that holds unreleased batches must not become a checkpoint. The simulation must cover that and everything else under "Not checked".
