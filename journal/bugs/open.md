# Bugs that are still open

The README lists them for users, except the last, which is an upgrade step of the changelog. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `limits/damaged_inbox_object_stops_resolves`, with a direct table, for an id without a key on another handle | The damaged object may hold the id, and the id does not say what its write was | None is possible for a direct insert or an id of a released client; see `damaged-inbox-object-stops-resolves.md` |
| `limits/token_reaches_other_tables`, with the id of a 0.3.0 client | Such an id names no token | Bind the id to its token at its first write, which is impossible only for an id first used through a node of 0.3.0; see `named-token-writes-under-foreign-id.md` |
| `links/probe_signals`, through `enumerate`, `zip` or a generator | The wrapper holds the item when the interpreter discards its result, so the client sees a delivery | None is known: a repeat would get the wrong index or partner, or repeat a generator's work; see `python-signal-after-forwarding-frame.md` |
| `records/fast_single_node_after_outage`, during the outage; a slow clock without a third vote; a backward step while all machines reboot, or below an eighth of the downtime | No other clock can be read, or the readings fit two different faults | None is possible without stopping writes; see `clock-drift-expires-rows-early.md` and `fast-machine-clock-expires-rows-early.md` |
| `core_fixes/failover_without_listings_stops_all_writes`, if the leader dies before it closes `direct-path` | Only a listing shows that the log lacks no confirmed insert | Inbox names that a successor can read with GETs; see `failover-without-listings-stops-all-writes.md` |
| `timers/fast_leader_gains_with_each_restart`, for one restart with slow start-up probes or after a period without GETs | The downtime is only as exact as the probes | None is possible; see `fast-single-node-gains-with-each-restart.md` |
| `timers/unrecorded_lag_selects_later_writes`, if all GETs and the PUTs of `lease` and `clock-reading` fail until the restart | The lag is in no object, and a late PUT of the last slot with right clocks leaves the same ones | None is possible for the expiries without stopping writes; see `restart-resumes-from-stale-lease.md` |
| `slotdb-audit run --storage-profile slow`: 3 of 20 runs on a loaded machine stalled for 6.4 to 11.2 s beside a healthy node; the limit is 6 s | Start-up, the lease rule and takeovers add up, and a candidate whose fences mostly hang is kept | Replacing that candidate was tried and undone; see `faults-on-slow-store-stall-writes.md` |
| `operator/old_node_without_store_blocks_successor`, with two linked nodes | It looks like an outage during which a node starts with a wrong bucket | None is possible; the refusal names the remedies |
| `restarts/check_timeout_forgets_period`, and `readings/unrecorded_period_selects_later_write` if `time-lags` fails until a second restart | The period is only in the new leader's memory | Waiting for that object was tried, and stopped the cluster; see `second-restart-forgets-unrecorded-period.md` |
| `periods/slow_machine_time_selects_later_write`, without a later `clock-reading`, or with a zonal leader of 0.3.0 | No object that the check reads shows the lag | The case with a later reading is fixed. For the zonal one, see `slow-zonal-release-leader-selects-later-write.md` |
| `periods/detached_node_invalidates_times` without any stored reading, `downtime_invalidates_future_times` for the downtime itself, and `late_slot_invalidates_release_times` | A slow leader leaves the same objects | See `partitioned-node-invalidates-times.md`, `downtime-invalidates-future-times.md` and `late-slot-invalidates-release-times.md` |
| `orders/leader_without_large_responses_is_kept` | Every probe has a small response | A probe of a stored table that does not decide readiness; see `stalled-large-responses-keep-leader.md` |
| `duties/history_reads_stay_on_impaired_node` | Nothing watches the reads of history | See `node-without-history-reads-keeps-clients.md` |
| `duties/compaction_timeout_never_resets` | A new checkpointer reports no success | See `compaction-timeout-stays-doubled.md` |
| `floors/interrupted_increment_disables_fallback` | The fallback tries one checkpoint | See `killed-increment-limits-fallback.md` |
| Simulation seeds 80015149 and 80061766 | A leader stored no reading; not traced | See `failing-seeds.md` |
| `hedges/inherited_delay_survives_restarts` | A heartbeat's delay has no age, so each new process renews it | Send the age; see `takeovers-renew-old-delay.md` |
| `sources/damaged_checkpoint_after_upgrade_blocks_history`, if the old slots are only partly archived | The fallback accepts one archive object between two known heads | See `damaged-checkpoint-blocks-history-of-earlier-format.md` |
| `slotdb watch` without `--after`, a lead of `drivers` | A strong read of the catalog can have an earlier position than a follower has served | A strong snapshot was tried and undone; see `command-takes-stale-position-as-current.md` |
| `replicas/copy_beside_earlier_nodes_skips_insert` | Nodes of 0.3.0 record no order of their inserts | A fix was tried and undone; see `copy-beside-earlier-nodes-skips-insert.md` |
| `replicas/restore_by_time_omits_earlier_release_insert` | An insert of 0.3.0 has no time until it is logged | None is possible in `restore`; see `restore-by-time-omits-earlier-release-insert.md` |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |

Probes prolong [the queue of a store with 150 requests a second](store-with-low-request-rate-stops-commits.md). That has no test, and is among the README's limits.

These tests can fail: [`.ci/upgrade`](starved-upgrade-refuses-old-clients.md), [`.ci/stores`](azurite-accepts-no-connections.md) and the audits on a machine without free CPU time, and `slow_cluster_replaces...` and `overlapping_faults_stall...` on under 1% of other seeds.
