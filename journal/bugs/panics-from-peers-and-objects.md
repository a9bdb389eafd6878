# A job, a peer's message or a stored object could stop a node (5.11)

Found by a reviewer, a model, by reading. No correct node sends or stores any of these.

| Input | Panic | Fix | Test |
|---|---|---|---|
| A job that panics | It stopped its worker, and then each node that repeated it | The worker answers with an error | `a_job_that_panics_gets_an_error_response` |
| A separated value whose mutation does not exist | An index out of bounds on each successive leader | It does not decode. Nor does an empty value, whose batch no node could have read | `a_forwarded_value_that_has_no_mutation_or_no_bytes_does_not_decode` |
| A checkpoint with an empty run | In the planning of compactions | The checkpoint is damaged | `run_without_a_table_is_malformed` |

**Cost.** One comparison for each separated value of a transaction.

## The rest

The review had named durations, a decreasing batch time and malformed reserved values. A new fuzzer, `mutations`, replaces one number of a message, a job or a GET's response in a running simulation. Before the fixes, it found over 50 panics in
300 seeds of peer messages, and one seed exhausted the memory.

| Input | Panic | Fix |
|---|---|---|
| A duration of a heartbeat, ping or load report | Its multiplication | It is clamped to an hour when it is decoded |
| A count of clients or followers, a counter of 2^64 - 1, the sizes and times of retained checkpoints | An overflow, in debug builds | Saturating arithmetic. An offset between two times is clamped |
| A clock vote for a request in the future | An inverted range in `clamp` | It is ignored |
| A heartbeat's next slot | A takeover queued a request for each slot below it | A guess over 65,536 slots past the known ones is ignored |
| A resume slot of 2^64 - 1, a window of over 1,024, an inverted or huge byte range, a table that ends before its index | An assertion, a slice or an allocation | They do not decode |
| A batch whose time decreases | An assertion in the state, at each start | The slot or archive is damaged, and a stream's batch is not applied |
| A malformed key or value of a reserved keyspace | Its decoder, wherever it was used | `reserved_records` validates each batch as it is decoded, and each read of a table |
| Either of those in a batch that a takeover recovers from zonal buckets or a later slot | The same, after its claim had copied the batch | The candidate validates it first, and stops with the name of the object |

Making the twenty decoders of reserved values fallible was rejected: those in the sequencer and in `apply_batch` have no way to report an error.

**Tests.** The module `mutations`, `check_batch` in the decoders' property tests, the modules `reserved_records` and `recovered_batches`, and `batch_with_a_decreasing_time_is_damaged`.

**Cost.** Each reserved record is decoded once more, and a read of a checkpoint has one more indirect call. Not timed.

**Limits.** A false message that is well formed, such as a wrong cursor, is still believed. The fuzzer does not reach the contents of table blocks or the real proxy of store requests.
