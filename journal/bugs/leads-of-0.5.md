# Leads about release 0.5.0

Testers, all models, saw these once or read them from the code. "Tried" means on real processes with the code of 0.6.0, by a model. "Read" means that the fix and its test were only read for this table.

| Lead | Result | Basis |
|---|---|---|
| `seal` skips the inbox without a warning if it cannot read the mirror's setting | Fixed. It fails if it cannot read the setting, and warns if it cannot compare the inbox. `every_seal_warns_of_stored_inserts_that_the_mirror_lacks` covers only a readable bucket | Read |
| With `--max-lag`, a node without a leader may accept writes | [Fixed](promotion-loses-more-than-promised.md): `maximum_lag_stops_the_writes_of_a_node_without_a_leader` | Read |
| `mirror set --mode sync` during an outage of the mirror stops an idle primary | [Fixed](set-mode-trusts-outdated-node.md) | Tried |
| A mirror refuses a watch from a position that it does not have yet | [Fixed](mirror-refuses-watches-and-named-tokens.md) | Tried |
| The mirror inherits the primary's regional KMS key | [Fixed](mirror-resolves-to-primary-bucket.md) | Read; its unit test was run, but no KMS |
| Reads of history time out if a node and its peers cannot read the archive | They succeeded while two of three nodes could not. The case of a cut-off third node was a bug, and is [fixed](history-reads-stay-on-node-without-archive.md) | Tried |
| A read of the disk cache has no timeout | [Fixed](stalled-cache-disk-stops-updates.md), and so is [a purge beside that disk](purge-waits-for-stalled-disk.md) | Read |
| Checkpoints stayed stopped after a table with a lost segment was dropped | They resume: [a lost segment](lost-segment-stops-everything.md) stops them for only 45 s | Tried |
| Two nodes stayed detached for 60 s on links of 100 Mbit/s | Probably [the benchmark's proxy](bench-proxy-stops-accepting.md), which `--link-mbit` uses and which gave that symptom | Not shown; the run was not repeated |
| One drain at 38,000 writes/s failed 26 writes | No write failed in 6 drains at 36,000 writes/s. No cause is known | Tried |
| `SlowDown` inside a 200 response does not count as throttling | [Fixed](slow-down-with-status-200.md) | A test server |
| The probe's bulk delete sends `Content-MD5` to a directory bucket | No bug. S3's reference of `DeleteObjects` requires `Content-MD5` or another checksum header for a directory bucket, and `object_store` 0.14.3 sends both, for every bulk delete | Read, in the AWS SDKs' copies of that reference |
| The HTTP retry guide treats 401, 408 and 410 as final after an unknown outcome | [Fixed](guide-release-deletes-sold-seats.md) | Read |
| The exactly-once recipe cannot copy a transaction of 1,000 rows | [Fixed](exactly-once-recipe-stops-at-large-change-set.md) | Its test was run |
| Export and import drop the white space around a value | [Fixed](export-changes-json-text.md) | Read |
| Python before 3.13.8 can abort at its exit | [Fixed](python-exit-aborts-in-conversion.md) for arguments; a finalizer below the module is not covered | Tried |
| `SET SESSION CHARACTERISTICS` survives `ROLLBACK` | [Fixed](sql-dropped-settings.md) | Tried |
| `count(DISTINCT ...)` and the table format pass the memory limit | [Fixed](sql-unbounded-statements.md) | Tried |
| asyncpg's pool fails on `pg_advisory_unlock_all()` | [Fixed](sql-dropped-settings.md) | Tried |
| A backup's merged archive may outlast twice `--retain-days` | [Fixed](backup-keeps-deleted-value.md) | Read |
| Rust's `start_purge` lacks the command's check for the text of keys | True, and unchanged. It only starts a purge, and promises to erase values; [that check](partial-purge-keeps-key-text.md) needs a finished one. Its documentation now names the difference | Read |
| Never tried: evictable filters; segments on MinIO; commands on zonal buckets | Nothing found, with six kinds of damage on MinIO, and with faults on the zonal buckets | Tried |
| Never tried: reconnections of 10,000 clients with TLS | Nothing found. Three nodes were killed for 1 s at 5,000 writes/s, all on 9 cores. Every client returned, no write failed, the slowest took 4.3 s, and the history had no violation | Tried once |
| Never tried: promotions with TLS or Node.js | Nothing found in an automatic one with TLS and named tokens. A Node.js client with TLS followed a manual synchronous one: 1,116 increments without an error, each once and in order in its watch | Tried |
| Never tried: embedded nodes with TLS | Still not tried | |
