# Resolving an id that the direct path has acknowledged

## Problem

A resolver logs "abort unless applied". A direct insert is acknowledged before it is applied. The
independent check resolved such an id while the inserting node was cut off, and lost the row 3 times of 3.
The first fix hid the id from the API, which left the protocol able to lose an acknowledged write.

The inserting node may reach nothing but the bucket. To the leader, an inbox object that lands after an
abort looks the same whether or not it was acknowledged. So either the inserting node reads something
after its PUT, or some ids can never be aborted.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Search the inbox before an abort, and nothing else | The PUT can land just after the search. The planted bug `AcknowledgeWithoutAbortList` is this design; the simulation breaks it with seed 1 |
| Apply an inbox insert even after its abort | `Aborted` would no longer be final |
| Keep such a row in the conflicts listing | One id would be reported both ways |
| Mark direct ids as not abortable | An unknown insert could not be resolved, and released clients send no mark |
| Wait out the 800 ms for which a stale node may still acknowledge | Safety would depend on clocks |
| One overwritten object that lists the ids | One write a second, so 100 resolves in a row take 100 s |
| **A numbered, create-only list of ids; each side writes, then reads the other's object** | Chosen |

## Cost

- Each inbox object with acknowledgements needs one GET after its PUT: 10 to 30 ms on `brief`, and 8% of
  the PUT's price. The fold starts at the same time as before. Route `auto` pays it only in a failover.
- Resolving an undecided id needs a PUT, a LIST and the GETs of the inbox before its log write. An id that
  is already decided needs none of them.
- Versions are never deleted, because a deleted name could be created again. One is about 60 bytes plus
  18 for each id. A new node finds the latest of a million in under 80 GETs. [One object](writer-retirement.md) later replaced the series.

While a rolling upgrade lasts, a node of the earlier release neither writes nor reads the list.

## What was wrong at first

- The resolver read the list before and after writing it. One simulated client with 4 requests in flight and
  about 300 ids to resolve then missed the 15 s progress limit. It now writes on the version that it knows,
  since a create-only PUT fails if that is stale. The same seed later missed the limit again, at 16 ids a second,
  because the next version waited for the running search. They now overlap.
- The simulation's oracle counted an abort in the inbox as making the id durable, so it reported three
  correct refusals in 5,000 seeds. It also had no check for this bug, because no client resolved another's id.
