# A job, a peer's message or a stored object could stop a node (5.11, in part)

Found by a reviewer, a model, by reading. No correct node sends or stores any of these.

| Input | Panic | Fix | Test |
|---|---|---|---|
| A job that panics | It stopped its worker, and then each node that repeated it | The worker answers with an error | `a_job_that_panics_gets_an_error_response` |
| A separated value whose mutation does not exist | An index out of bounds on each successive leader | It does not decode. Nor does an empty value, whose batch no node could have read | `a_forwarded_value_that_has_no_mutation_or_no_bytes_does_not_decode` |
| A checkpoint with an empty run | In the planning of compactions | The checkpoint is damaged | `run_without_a_table_is_malformed` |

**Cost.** One comparison for each separated value of a transaction.

**What remains.** Durations from a peer are multiplied without a limit. A batch whose time decreases, or a malformed value of a reserved keyspace, panics at each start if its checksum is valid. The fuzz targets do not cover these inputs.
