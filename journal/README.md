# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code at its time.
`bugs/` has a note for each bug, and [lists those that are open](bugs/open.md).

## The log and its slots

- [When slots start and what they repeat](slot-policy.md)
- [One slot a millisecond, and one budget](slot-rate.md)
- [Small slots under a high load](slot-size.md)
- [The leader's pipeline](leader-pipeline.md)
- [The write path of the national on-sale](write-path.md)
- [Flat batches and layers that adopt them](flat-batches.md)
- [How a client gets its verdict](verdicts-from-the-log.md)
- [Zonal commits](zonal-commits.md)
- [Reaching, collecting and simulating zonal buckets](zonal-deployment.md)
- [Segments: the rules and their model](segments.md)
- [The segment writer: which values leave the log, and what that gains](segment-writer.md)
- [References in entries, layers and reads](references.md)
- [Region mirror: the rules, checked on the real log](region-mirror.md)
- [The asynchronous mirror](asynchronous-mirror.md)
- [The synchronous mirror, and automatic failover](synchronous-mirror.md)
- [Segments and routes for a synchronous mirror](mirror-segments-and-routes.md)
- [The identity of a mirror](mirror-identity.md)
- [Fencing the old primary of an asynchronous mirror](fence-old-primary.md)
- [A value of which no copy exists](lost-values.md)

## Leadership and failover

- [One election rule](election-rule.md)
- [Failover](failover.md)
- [What each part of the failover gains](failover-gains.md)
- [Failover limits that held on their fixed seeds only](failover-limits.md)
- [Store requests through a peer instead of probes](store-routes.md)
- [Failovers and changes of members under the national load](failover-at-peak.md)
- [A takeover in one round of PUTs](parallel-takeover.md)
- [The bytes of a takeover](takeover-bytes.md)
- [Catching up without creating work](catching-up.md)
- [Leaders that are slow, not dead](slow-leaders.md)
- [Where the slowest hold of a failover spends its time](failover-timeline.md)
- [Client failover and read-your-writes](client-failover.md)
- [Placement advice](placement.md)

## Time

- [Log time with one wrong clock, and reads that wait for it](log-time.md)
- [The evidence about clocks goes into the log](clock-record.md)
- [Changing a row in a closure without changing its expiry](closure-expiry.md)

## The direct path

- [Routes and folding](folding.md)
- [When an acknowledged direct insert may lose its key](direct-insert-races.md)
- [An acknowledged direct insert keeps its row](direct-insert-reservations.md)
- [Resolving an id that the direct path has acknowledged](resolve-and-direct-path.md)
- [Route `direct` and segments](direct-path-and-segments.md)

## Transactions and scheduling

- [Allocation at the leader, and the results of mutations](allocation.md)
- [Background work: expiry, idempotency keys and index builds](background-work.md)
- [Costly neighbours beside peak load](costly-neighbours.md)
- [Credits](credits.md)
- [Admission of writes from thousands of connections](admission.md)
- [Holds first](holds-first.md)
- [Dropping tables: range tombstones and table ids](dropping-tables.md)
- [Exact numbers in indexes and comparisons](exact-numbers.md)
- [The pace of an index build](index-build.md)
- [Ingress](ingress.md)
- [Scheduling by measured cost](measured-cost.md)
- [Overload](overload.md)
- [Range checks while rows expire](range-checks.md)
- [Range deletion](range-deletion.md)
- [The cost of one evaluation, load or read](request-costs.md)
- [The sequencer's own thread, and scheduling by cost](sequencer-thread.md)
- [Write throughput](sequencer-throughput.md)
- [Stored verdicts](stored-verdicts.md)
- [Evaluation on workers](worker-evaluation.md)
- [Why the sequencer evaluated orders with an idempotency key itself](entry-validity.md)
- [Deleting writer records, and a bounded abort list](writer-retirement.md)
- [The node's driver](driver.md)

## Storage, history and erasure

- [Publishing checkpoints and collecting garbage without clocks](checkpoint-collection.md)
- [Writing checkpoints and compacting tables](compaction.md)
- [Flush and merge jobs](jobs.md)
- [Checkpoints between failures, and the log's share of the store](checkpoint-progress.md)
- [One account for a node's memory](memory-account.md)
- [One cache across the nodes, and bounded metadata](shared-cache.md)
- [Sustaining the national on-sale: paced jobs, writers as owners, and two billion keys](sustained-load.md)
- [Erasure: copies of a row outside its table](erasure.md)
- [Seven days of history](history-archive.md)
- [The read path](read-path.md)
- [A restore around one damaged object](restore-around-damage.md)
- [Positions after a restore](restored-positions.md)
- [State: memory layers over a checkpoint](state-layers.md)
- [The engine under the checkpoints](storage-engine.md)
- [The table format](table-format.md)
- [Restoring one table](table-restore.md)
- [One database for each client, and the seal](database-identity.md)

## Object stores

- [Predicting latency on a bucket that nobody has measured](doctor.md)
- [Staying within a provider's request rates](request-rates.md)
- [What the code assumes about stores and libraries](storage-assumptions.md)
- [Failed store requests, erasure and history in the simulation](store-failures.md)
- [Trusting a store only as far as it is probed](store-probe.md)
- [Retries of store requests outside the log](store-retries.md)

## Protocols and interfaces

- [The cost of a request in Python and Node.js](bindings.md)
- [Client protocol 4, and scans that filter on the node](client-protocol-4.md)
- [Negotiated protocols and a logged cluster version](cluster-version.md)
- [CSV that keeps its types and evaluates nothing](csv-round-trip.md)
- [Exact values in the clients](exact-values.md)
- [Import and the HTTP API](import-and-http.md)
- [Types and nulls in imported text files](import-types-and-nulls.md)
- [Naming the cause of slow requests](monitoring.md)
- [SQL as a separate binary](sql.md)
- [An allowlist for SQL](sql-allowlist.md)
- [Our own planner for SQL](sql-planner.md)
- [How a SQL statement is stopped, isolated and counted](sql-limits.md)
- [A shorter manual, and fewer constants and cycles](shorter-manual.md)
- [Schemas, included fields and subscriptions](schemas-and-subscriptions.md)
- [Watches of several tables, cursors and conditional reads](watches-and-cursors.md)
- [Clients learn the nodes](node-discovery.md)

## Measurements

- [Compiler settings, huge pages and checksums](compiler-settings.md)
- [The baseline](baseline.md)
- [A benchmark that can offer and check a million writes a second](benchmark-capacity.md)
- [The benchmark harness and its checker](benchmark-harness.md)
- [What format 5 costs](cost-of-format-5.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [What the fixes of 0.6.0 cost](cost-of-the-fixes-0.6.md)
- [Latency above the storage floor](latency.md)
- [A node on each of 60 machines](many-nodes.md)
- [What separate machines showed](multi-machine.md)
- [Figures of release 0.3.0](figures-of-0.3.md)
- [Figures of release 0.4.0 and earlier](figures-of-0.4.md)
- [Figures of release 0.6.0, beside 0.5.0](figures-of-0.6.md)
- [The national on-sale as a benchmark](national-benchmark.md)
- [The CPU of the client and the workers](client-cpu.md)
- [Watches and views](watches.md)
- [Watches that are behind the node's memory](late-watches.md)
- [The page cache](page-cache.md)
- [CPU time at the national on-sale's peak](cpu-at-peak.md)
- [Connection threads, and scrapers](connection-threads.md)
- [Rate limits](rate-limits.md)
- [Random faults at the sustained national load](random-faults-at-size.md)
- [Read turns](read-turns.md)
- [The limit on separate machines](network-roofline.md)
- [The national on-sale on separate machines](national-on-separate-machines.md)
- [A slow leader on separate machines](slow-leader-on-separate-machines.md)
- [Tuning the peer](peer-slatedb.md)
- [Comparison with the previous release](release-comparison.md)

## Testing

- [The S3 emulator](emulator.md)
- [An independent check of the promises](independent-check.md)
- [A second reading of the changed tests after 0.4.0](review-of-test-changes-0.5.md)
- [A second reading of the changed tests after 0.5.0](review-of-test-changes-0.6.md)
- [A second reading of the tests that the work on speed changed](review-of-speed-tests-0.6.md)
- [A second reading of the tests that the bug fixes changed](review-of-bug-fixes-0.6.md)
- [The promises of 0.5.0, checked on real processes](promise-check-0.5.md)
- [Simulation and model checking](simulation.md)
- [An independent check of the clock record](review-of-log-time.md)
