# Bugs that are still open

The README lists them for users. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `limits/damaged_inbox_object_stops_resolves`, with a direct table, for an id without a key on another handle | The damaged object may hold the id, and the id does not say what its write was | None is possible for a direct insert or an id of a released client; see `damaged-inbox-object-stops-resolves.md` |
| `limits/token_reaches_other_tables`, with the id of a 0.3.0 client | Such an id names no token | None is possible while those clients must keep working; see `named-token-writes-under-foreign-id.md` |
| `gateways/narrowed_rights_block_other_tables`, if no write right remains | Such a token may not resolve the insert, so the client never learns of its fold | A lookup of an id that logs nothing; see `narrowed-rights-block-other-tables.md` |
| `links/probe_signals`, through `enumerate`, `zip` or a generator | The wrapper holds the item when the interpreter discards its result, so the client sees a delivery | None is known; see `python-signal-skips-page.md` |
| `records/fast_single_node_after_outage`, during the outage; a slow clock without a third vote; a backward step while all machines reboot, or below an eighth of the downtime | No other clock can be read, or the readings fit two different faults | None is possible without stopping writes; see `clock-drift-expires-rows-early.md` and `fast-machine-clock-expires-rows-early.md` |
| `core_fixes/failover_without_listings_stops_all_writes`, if the leader dies before it closes `direct-path` | Only a listing shows that the log lacks no confirmed insert | Inbox names that a successor can read with GETs; see `failover-without-listings-stops-all-writes.md` |
| `timers/fast_leader_gains_with_each_restart`, with a single node | Each term ends before its first sample | A limit at start-up failed; see `drift-adds-up-over-restarts.md`. Sample at the first renewal |
| `timers/unrecorded_lag_selects_later_writes`, if all GETs and the lease's PUTs fail until the restart | The lag is in no object, and a late PUT of the last slot with right clocks leaves the same ones | Put the followers' vote into the log, once no node of 0.3.0 can follow it; see `unrecorded-lag-selects-later-writes.md` |
| A lead of `histories`, without a script: 80 to 90% of the leader's GETs of tables stall | Each answered probe ends the failure. The takeover came after 22 and 21 s, in one run each | Report the share of failures, and let followers compare it with theirs |
| `terms/failovers_adopt_outvoted_store_clock` | The new leader samples the store before the other node has rejoined, and gives up a lead of up to 2 s that both had confirmed | Let followers copy the confirmed lead. A limit by the time since the last vote was not built: a fast leader would keep up to 500 ms at each loss of its follower |
| `terms/slow_reading_leader_is_kept_on_slow_store` | A GET is late only after 17 store timeouts, which measure PUTs | Report the latency, and let followers compare it with theirs |
| `samples/restart_discards_probe_corrections` | The restart counts the whole age of the stale lease as downtime, by the slower clock | Write the corrected time to the log while the lease fails |
| `slotdb-audit run --storage-profile slow`: 7 of 20 runs on a loaded machine stalled for 6.5 to 8.8 s beside a healthy node; the limit is 6 s | With seed 91100, followers waited 5.7 s for a candidate with 30% of its requests delayed by 6 s. The others were not analysed. A simulation with constant latencies did not show it | Let followers compare a candidate's stall with their own probes sooner |
| `operator/old_node_without_store_blocks_successor`, with two linked nodes | It looks like an outage during which a node starts with a wrong bucket | None is possible; the refusal names the remedies |
| `purges/partial_purge_keeps_key_text` | The key's expiry is an entry after the position, which the hash chain protects, and has its text | Always log the hash, once no node of 0.3.0 can follow the log; see `partial-purge-keeps-key-text.md` |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |
