# A second reading of the changed tests after 0.4.0

A model that wrote none of these changes compared the tests and oracles with `fad6f5e`, and the restored checks with `c140838`. It read the differences, and ran none of these tests.
The review ends at the commit "Check the races of unreserved inserts again". Of the change of log time it covers the oracle and the two shared tests below, but not the rewritten tests of clocks.

## Checks that had become weaker

| Check | Verdict |
|---|---|
| The progress timeout of clients | As strict as `c140838`: one deadline. The extension for a failing checkpointer is 23 s for each node with a failing kind of request, and was 67 s for each disconnected one |
| The lead of log time | Restored: the 1% is gone |
| A refused time | Stricter than 0.4.0: a clock must have been wrong by that time, not just in that run |
| The races of unreserved inserts | **Not restored at first**, although the journal and a commit message said so: the test hook that was to be deleted stayed. It now has the rule of `c140838` |
| The two planted bugs of the abort list | Restored. Each must violate durability, and the same scenario passes without it |
| Failover limits on fixed seeds | Still open |

## Changed set-up or assertions

| Test | Change | Verdict |
|---|---|---|
| `insert_is_acknowledged_only_if_the_slot_interval...` | Its schema takes two scripts | As strict. Only the set-up gets two timeouts |
| `late_pre_vote_starts_only_one_takeover` | The leader pauses 3 ms before the partition | The same assertion and seeds. It no longer has a held-back message of the leader |
| `run_discarded_verdict` | Waits 3 s instead of 1 s before the step | Set-up only. Its planted bug must still be caught |
| `assert_harmless` | Tries more than 10 seeds for a failed request | As strict: it stops at the same first seed, and every seed before it must pass |
| Two tests of `copy_checks.rs` | The source has no archive | As strict, since the backup's and the cut-over's errors must name the damaged object. `damaged_objects.rs` has the case with an archive |
| `retries.rs` | Six probe objects, 13 PUTs | As strict: the counts are still exact. A repeated damaged upload is not counted |
| `fairness.rs`, `limits.rs` | Pinned connections | As strict. The flood test now always includes the loss of the store |
| `name_of_a_direct_table_is_reused...` | The start of a search replaces the end of its cover | The same boundary, moved by that second |
| `api/direct.rs`, `silent_bucket_holds...` | A raised limit is removed; the probe's GETs are counted | Stricter; as strict |
| Positions in `history.rs`, and tests of a newer format or another protocol version | One entry more, and other version numbers | As strict |
| `token_ids.rs` | Tagged ids replace untagged ones | As strict, with the same burst |
| Purged rejections in the simulation and the audit | A path or a dropped name may be missing | As strict for the new promise: only up to a purge, and a name only after its drop. The simulation calls the product's `erase_user_text`, so `user_text.rs` is the independent check |
| `benchmarks/rolling-upgrade` | The checked load of the old binary ends before the raise | **Weaker at first**, because the new checker could not read that release's histories. They have its encoding again, and the load spans the raise. The exit code of `status` beside an old node had been dropped too, and is checked again |

## Deleted tests

| Tests | Verdict |
|---|---|
| Expected failures for a damaged checkpoint, an unpublished one, a damaged inbox object, linked nodes without the store, an untagged id, the inherited delay and the start of a watch | Each has a passing successor that asserts the result |
| The expected failures of seeds 80061766 and 80015149 | `takeovers_do_not_restart_the_timeout` and `right_clocks_cause_no_refusal_after_a_detached_node_has_taken_over` replace them. The first is a unit test, so no simulation has that case |
| `purge_refusals.rs`, `.ci/purge-rollback`, the older follower's rank, the copy's unreserved predecessor, the omitted subscription, the refusal of new requests, and the resumed import | They ran beside release 0.3.0, which is now refused. They need no successor |
| `store_clock_step_does_not_reorder_unfolded_inserts` | It went with the numbering of inbox objects. A unit test keeps the order after 0.3.0's objects |
| `named_token_resolves_untagged_ids_within_its_tables` | That is now refused, which `named_token_cannot_use_an_untagged_id` asserts |
| `the_probe_needs_no_further_put_for_the_clock_after_slow_creates` | The clock comes from no PUT any more |
| `status_names_an_old_leader_only_while_it_is_active` | It went with its feature: a node that has not reached an earlier release's leader now reports no leader |

## Reproduction scripts that no longer test their promise

Another model ran the scripts of earlier bugs on real processes. It read each successor below, and repeated each scenario with an adapted script.

| Script | Why it is void | Adapted script | Successor |
|---|---|---|---|
| `stores/azure_probe_accepts_denied_delete` | It passes because its mock has no `Date`, for which the node exits earlier. Its control run fails | With `Date`, ranges and MD5, the node exits on the DELETE's 403, and starts if deletes are permitted | `denied_part_of_an_azure_batch_is_a_permanent_error` and `store_that_denies_any_one_kind_of_request_is_refused`. As strict together; no test runs the whole probe on Azure's protocol |
| `membership/cold_cache_overstates_delayed_requests` | It passes because its pattern matches no message | `status` reported 77 reads/s, and the clients measured 80 slow reads/s beside their cache hits | `cold_cache_is_described_by_the_misses_of_its_node_and_not_by_hits`. As strict for the cause: nine times the requests give the same message |
| `limits/store_clock_at_creation_shifts_history` | It fills a database of format 2 through the new client, which that release does not serve | Filled by that release's command, the time is refused, also after a stay on 0.4.0 | No test had a corrected clock and a restart on real processes, so `time_argument_is_refused_after_a_restart_with_right_clocks_while_log_time_still_lags` is new. `upgrade_keeps_a_difference_from_real_time_and_refuses_its_times` has the old data |
| `user/upgrade_status_never_succeeds` | It only runs a node of format 2 beside a new one, which stays unready and logs the upgrade step | It passes beside 0.4.0 | None for that mixture. `benchmarks/rolling-upgrade` has the case of 0.4.0 |

## Routes and jobs

Another reader, a model, read these changes.

| Change | Verdict |
|---|---|
| `443680c6`: "is replaced" became "the write commits" | As strict in most tests: with the peers disabled, they fail. It had three gaps. Two tests of slow GETs of tables passed without peers, nothing asserted that the inbox drains when the leader's deletes fail, and the case in which no node can list had lost its test |
| `0e8bf19f`: the job tests also fail a worker's forwarding | As strict, by reading. The assertions are unchanged, and each still requires that a job was hit. The planted bugs now have a workload with slow PUTs, and must show within 20 seeds |
