# Flat batches and layers that adopt them

## Problem

The goal is a million writes a second on three nodes, so each node has 0.2 µs of its own thread to apply a write. A decoded
batch was a slice of entries, each with a vector of effects and a buffer for every key and value. Every node allocated those, hashed each
key on its own thread, and freed them later. A layer had one lock for appends, lookups and sorting. And several steps were unbounded: the
first range check of a table sorted all its keys, a replay decoded up to 256 MiB in one call, and a seal copied every unconfirmed verdict.

## Roofline

| Stage | Floor for a write of 330 bytes and one row | Measured |
|---|---|---|
| Compress and hash | One LZ4 pass | 260-570 ns, on a worker |
| Verify, decompress and index | One XXH3 pass over the payload, one LZ4 pass, one key hash | 180-300 ns, on the link's task |
| Apply a new key | 72 bytes of arrays read in order, one random cache line written | 64-107 ns |
| Apply an overwrite | Four random cache lines: the slot, the old location and both keys | 220-340 ns |
| Probe one layer for an absent key | One random word | 12-16 ns |

## Design

- **The stored bytes are the decoded form.** `Entries` is the uncompressed payload and two arrays: 48 bytes an entry, with the intent's id, and
  24 bytes an effect, with its key hash. The encoding is unchanged, so format 1 needs no converter and keeps its hash chain.
- **A layer keeps the buffer and drops the arrays.** It adds 24 bytes a row and a hash slot. The slot is one atomic word, so readers take no lock.
  An index is never resized: a full one is followed by another, and a layer sizes its first from its predecessor.
- **Sorting belongs to readers,** under a lock that apply never takes, in steps of 256 keys.
- **A range check** examines up to 16,384 unsorted rows in place, which covers a recent position. Past that its load sorts the keyspace.
- **A writer's verdicts** are chunks of 128 with encoded failures. A seal shares each record until its next change.
- **Replay** applies 2 MiB a step, and batches above 64 KiB are decoded on workers, up to 32 MiB ahead. Reader events and a claim wait for its end.

## Measurements

`cargo run --release -p slotdb-txn --example batch_benchmark`: batches of 4,000 writes and 1.3 MB, decoded on one thread and applied on another.
The machine was a shared 32-core AMD EPYC at a load average of 50 to 115, so means and longest calls were mostly scheduling delays. Medians in
ns a write, of three alternating runs. "After" is `6b64b68`, before the tag array and the shared records below.

| | Before (`4cc183e`) | After |
|---|---|---|
| Verify, decompress and index | 414, 257, 387 | 281, 304, 184 |
| Apply new keys, 24 writers | 129, 111, 186 | 100, 107, 64 |
| Apply new keys, 4,000 writers | 201, 300, 271 | 160, 140, 267 |
| Apply overwrites | 409, 601, 474 | 321, 224, 338 |
| Append beside two probing threads, median / mean | 161 / 512, 118 / 452, 167 / 416 | 74 / 91, 56 / 121, 67 / 105 |
| Accounted bytes a row beyond the encoded entry | 301 | 40 |
| Seal, 24 writers, µs | 874, 574, 1,000 | 31, 31, 23 |
| Scan of 200 cached rows, µs (`state_benchmark`; 3 layers before, 1 after) | 30, 31, 21 | 31, 24, 34 |

Neither column includes freeing a layer, which was several frees a row and is now two a batch. One thread applies fast enough, so apply is not sharded.

Each change by itself, one run each unless stated:

| Change | Before | After |
|---|---|---|
| Apply reads the arrays, and looks a writer up once for each run. Before, it copied each entry out of the flat batch | 284 ns | 88 ns |
| Overwrites prefetch locations and keys in separate passes | 283 ns | 234 ns |
| Tags in an array of their own: a probe of 8 layers | 229-259 ns in three runs | 105 ns |
| The same: an append beside two threads that probe without pause | 56-74 ns | 115 ns |
| Shared writer records: a seal with 4,000 writers | 1-3 ms | 0.12 ms |
| The same with 100,000 writers | 37 ms | 5 ms |

In a profile of three real nodes at 147,000 on-sale writes a second (`111bb8d`, load average 160, one run), the layer's append took about 0.07 µs
of each node's thread for a write and the writer records 0.03 µs. Inlined iterators and zeroing, of which apply has an unknown part, took 0.07 µs more.

## Wrong guesses

- **Copying every small value out of a layer** kept readers from retaining batches, but the sequencer's memo identifies a row by its address. Evaluations now share the buffer.
- **One cache line for each bucket looked optimal,** and made probes twice as slow as the `hashbrown` table that it replaced (120-173 ns for 8 layers,
  which then held fewer keys). That table's control bytes stay in a cache; 14 bytes a key do not. Only the comparison with the old code showed it.
  The tag array has a price: probers and the appender now share its lines.
- **Mispredicted branches looked like the cost of those probes.** Testing all slots without a branch gave 260 ns instead of 300.
- **Decoding was expected to get several times faster.** It gained about a quarter. Decompression remains, and key hashes moved into it.

## Not built

- **Compression in parallel parts.** One call takes 1.3 to 2.2 ms of each 4 ms, against a commit of 50 ms. Parts would save about 1 ms and need a second payload format.
- **Chaining rows by hash without comparing keys.** Apply would read no key, but an absent key that collides with a hot counter would walk all its versions.
- **Rebuilding writer records from a layer's batches in the checkpoint.** A seal would take constant time, for an estimated 0.2 µs a write of serial checkpoint work.
- **A controller for the layer size.** A layer grows to at most four times its size while an earlier one waits for a checkpoint, which follows the rate without one.

## Still proportional to their input

- Sealing and eviction visit every cached writer, at about 50 ns each.
- Merging a stored record, or passing the 64 MiB limit on failures, visits all unconfirmed verdicts of that writer: at most a million.
- A batch is applied whole. One of 4 MiB with only tiny rows has about 200,000.
