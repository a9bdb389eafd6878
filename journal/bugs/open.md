# Bugs that are still open

The README lists them for users, except the last, which is an upgrade step of the changelog. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `limits/damaged_inbox_object_stops_resolves`, with a direct table, for an id without a key on another handle | The damaged object may hold the id, and the id does not say what its write was | None is possible for a direct insert or an id of a released client; see `damaged-inbox-object-stops-resolves.md` |
| `limits/token_reaches_other_tables`, with the id of a 0.3.0 client | Such an id names no token | None is possible while those clients must keep working; see `named-token-writes-under-foreign-id.md` |
| `links/probe_signals`, through `enumerate`, `zip` or a generator | The wrapper holds the item when the interpreter discards its result, so the client sees a delivery | None is known: a repeat would get the wrong index or partner, or repeat a generator's work; see `python-signal-after-forwarding-frame.md` |
| `records/fast_single_node_after_outage`, during the outage; a slow clock without a third vote; a backward step while all machines reboot, or below an eighth of the downtime | No other clock can be read, or the readings fit two different faults | None is possible without stopping writes; see `clock-drift-expires-rows-early.md` and `fast-machine-clock-expires-rows-early.md` |
| `core_fixes/failover_without_listings_stops_all_writes`, if the leader dies before it closes `direct-path` | Only a listing shows that the log lacks no confirmed insert | Inbox names that a successor can read with GETs; see `failover-without-listings-stops-all-writes.md` |
| `timers/fast_leader_gains_with_each_restart`, with slow start-up probes or after a lead that was taken for a step | The downtime is only as exact as the probes, and the lease has no room for the size of that lead | Store that lead in `clock-reading`; see `fast-single-node-gains-with-each-restart.md` |
| `timers/unrecorded_lag_selects_later_writes`, if all GETs and the PUTs of `lease` and `clock-reading` fail until the restart | The lag is in no object, and a late PUT of the last slot with right clocks leaves the same ones | None is possible for the expiries without stopping writes; see `restart-resumes-from-stale-lease.md` |
| `slotdb-audit run --storage-profile slow`: 7 of 20 runs on a loaded machine stalled for 6.5 to 8.8 s beside a healthy node; the limit is 6 s | With seed 91100, followers waited 5.7 s for a candidate with 30% of its requests delayed by 6 s. The others were not analysed. A simulation with constant latencies did not show it | Let followers compare a candidate's stall with their own probes sooner |
| `operator/old_node_without_store_blocks_successor`, with two linked nodes | It looks like an outage during which a node starts with a wrong bucket | None is possible; the refusal names the remedies |
| `exports/damaged_checkpoint_blocks_earlier_restore`, with a backup, an unfinished purge, a merged archive, or a damaged `floor` or `database` | The earlier checkpoint or its archive is gone, or nothing shows that it was published | See `damaged-checkpoint-blocks-restore.md` |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |
