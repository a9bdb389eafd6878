//! One run: start a cluster, apply load and faults, kill every node, then read everything back
//! through a node with an empty disk. The seed fixes the random choices but not the thread schedule.

mod allocation;
mod archive;
mod backups;
mod client;
mod cluster;
mod discovery;
mod drafts;
mod embedded;
mod external;
mod faults;
mod http;
mod intent_ids;
mod jobs;
mod mirror;
mod overload;
mod purge;
mod retirement;
mod scans;
mod selections;
mod views;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::OptionFuture;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb::model::Operation;
use slotdb::{Consistency, Error, IndexDefinition, IntentId, KeyRange, Position, RefusalReason, TableOptions};
use slotdb_emulator::StorageProfile;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::client::{Client, Recorder, ScanOptions};
use self::cluster::{Cluster, LIVE_PREFIX};
pub use self::faults::FaultClass;
use self::mirror::{Mirror, MirrorMode};
use crate::history::{Backup, Filter, History, WriteResult};
use crate::schema::{COUNTERS, INDEXED_FIELD, ORDERS, RECEIPTS, TABLES, USERS};

/// For requests made while no fault is active.
const HEALTHY_TIMEOUT: Duration = Duration::from_secs(60);
const TASKS_PER_CLIENT: usize = 3;
const FINAL_REQUEST_CONCURRENCY: usize = 256;
/// An overloaded run leaves tens of thousands of unknown outcomes.
const FINAL_RESOLVE_CONCURRENCY: usize = 2048;

#[derive(Clone, Debug, clap::Parser)]
pub struct RecordOptions {
    /// Path of the `slotdb` binary.
    pub binary: PathBuf,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 60)]
    pub duration_s: u64,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub nodes: u8,
    /// Clients that write. Each node also gets two that only read.
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: u16,
    /// With zonal or zonal-tail, the nodes commit in three zonal buckets.
    #[arg(long, default_value = "brief")]
    pub storage_profile: StorageProfile,
    /// The faults to inject [default: all but ignore-create-only].
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<FaultClass>,
    /// A short retention makes garbage collection delete slots during the run.
    #[arg(long, default_value_t = 3000)]
    pub history_retention_ms: u64,
    /// The interval between checkpoints.
    #[arg(long, default_value_t = 1000)]
    pub layer_age_ms: u64,
    /// Put every value into a segment.
    #[arg(long)]
    pub segments: bool,
    /// The size of flush and merge jobs, such as 20000. A kill, pause or partition then selects a node that runs one.
    #[arg(long)]
    pub job_bytes: Option<usize>,
    /// Writes that one client starts at once, a third into the run. Over 262,144 make it change its writer id.
    #[arg(long, default_value_t = 0)]
    pub burst_writes: usize,
    /// Writes in each wave of overload. A wave starts every few seconds and lasts up to 2.5 s.
    #[arg(long, default_value_t = 0)]
    pub overload_writes: usize,
    /// Concurrent callers of the HTTP API.
    #[arg(long, default_value_t = 0)]
    pub http_callers: usize,
    /// Also run an embedded node with its own clients.
    #[arg(long)]
    pub embedded: bool,
    /// Require TLS and tokens on every connection.
    #[arg(long, conflicts_with = "worker_command")]
    pub tls: bool,
    /// Backups to take during the faults and restore afterwards.
    #[arg(long, default_value_t = 0)]
    pub backups: u32,
    /// Purge the history halfway through the run, and search the buckets and caches once that has finished.
    #[arg(long)]
    pub purge: bool,
    /// Add a mirror with its own nodes, readers and faults, and promote it: at the end, or halfway if it is synchronous.
    #[arg(long, conflicts_with_all = ["tls", "embedded"])]
    pub mirror: Option<MirrorMode>,
    /// Retire all writer ids every few seconds. Needs a retention of 10 times the duration.
    #[arg(long, conflicts_with = "purge")]
    pub retire_writers: bool,
    /// A program in `workers/` that records the calls of a language binding, such as "python3 worker.py".
    #[arg(long)]
    pub worker_command: Vec<String>,
    /// Further arguments of `slotdb serve`.
    #[arg(last = true)]
    pub node_arguments: Vec<String>,
}

impl RecordOptions {
    /// Backups are then incremental, and past positions are restored.
    fn retains_whole_history(&self) -> bool {
        !self.purge && self.history_retention_ms >= 10_000 * self.duration_s
    }
}

/// Node logs and cache directories are created in `output_directory`.
pub fn record_history(options: &RecordOptions, output_directory: &Path) -> anyhow::Result<History> {
    anyhow::ensure!(
        !options.retire_writers || options.retains_whole_history(),
        "--retire-writers needs --history-retention-ms of at least 10 times the duration"
    );
    create_runtime(3)?.block_on(async {
        let recorder = Arc::new(Recorder::new(cluster::prepare_security(options, output_directory)?));
        let cluster = Arc::new(Cluster::start(options, output_directory, recorder.clone()).await?);
        create_schema(&Client::connect(&recorder, cluster.get_addresses(), HEALTHY_TIMEOUT)?).await?;
        let mirror = options.mirror.map(|_| Mirror::start(options, &cluster, &recorder, output_directory));
        let mirror = OptionFuture::from(mirror).await.transpose()?;
        let backups = run_load(options, &cluster, mirror.as_ref(), &recorder, output_directory).await?;
        mirror.iter().try_for_each(|mirror| mirror.end_load())?;
        if let Err(error) = read_final_state(options, &cluster, &recorder).await {
            recorder.add_failure(format!("{error:#}"));
        }
        cluster.kill_nodes();
        if options.retains_whole_history() {
            restore_past_positions(options, &cluster, &recorder, &backups).await;
        }
        for backup in backups {
            if let Err(error) = backups::read_backup(&cluster, &recorder, backup).await {
                recorder.add_failure(format!("{error:#}"));
            }
            cluster.kill_nodes();
        }
        if let Some(mirror) = mirror
            && let Err(error) = mirror.record_promotion().await
        {
            recorder.add_failure(format!("{error:#}"));
        }
        let counters = cluster.emulator.get_counters();
        let bulk_delete_count = counters.get_operation(slotdb_emulator::Operation::BulkDelete).request_count;
        let (node_count, retention_ms) = (cluster.get_node_count(), options.history_retention_ms);
        Ok(History { bulk_delete_count, node_count, retention_ms, ..recorder.take_history() })
    })
}

/// Restores the live database, and the incremental backup, at a random position that each has.
async fn restore_past_positions(
    options: &RecordOptions,
    cluster: &Cluster,
    recorder: &Arc<Recorder>,
    backups: &[Backup],
) {
    let mut rng = StdRng::seed_from_u64(options.seed);
    let read_positions: Vec<_> = recorder
        .update_history(|history| history.deliveries.iter().map(|delivery| delivery.change_set.position).collect());
    let live_range =
        read_positions.iter().min().zip(read_positions.iter().max()).map(|(first, last)| (LIVE_PREFIX, *first, *last));
    let backup_range =
        backups.first().zip(backups.last()).map(|(first, last)| (&*first.prefix, first.position, last.position));
    for (source, first, last) in live_range.into_iter().chain(backup_range) {
        let position = Position(rng.random_range(first.0..=last.0));
        if let Err(error) = backups::read_past_restore(cluster, recorder, source, position).await {
            recorder.add_failure(format!("{error:#}"));
        }
        cluster.kill_nodes();
    }
}

fn create_runtime(thread_count: usize) -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

/// Every fourth client has one address, so it stays with a stale node.
fn select_addresses(addresses: &[String], client_index: usize) -> Vec<String> {
    let count = if client_index % 4 == 3 { 1 } else { addresses.len() };
    addresses.iter().cycle().skip(client_index).take(count).cloned().collect()
}

async fn create_schema(client: &Client) -> anyhow::Result<()> {
    for table in TABLES.into_iter().chain([RECEIPTS]) {
        client.database.create_table(table, TableOptions { direct: table == ORDERS }).await?;
    }
    Ok(client.database.create_index(USERS, IndexDefinition::new(INDEXED_FIELD, [INDEXED_FIELD]).unique()).await?)
}

/// Starts after `delay`, so that the build runs beside writes and faults.
async fn build_order_index(client: Client, delay: Duration) {
    tokio::time::sleep(delay).await;
    client.build_index(ORDERS, IndexDefinition::new(INDEXED_FIELD, [INDEXED_FIELD])).await;
}

/// Ends by killing every node while requests are in flight. Returns the backups that succeeded.
async fn run_load(
    options: &RecordOptions,
    cluster: &Arc<Cluster>,
    mirror: Option<&Arc<Mirror>>,
    recorder: &Arc<Recorder>,
    output_directory: &Path,
) -> anyhow::Result<Vec<Backup>> {
    let mut seeds = StdRng::seed_from_u64(options.seed);
    let mut create_rng = || StdRng::from_rng(&mut seeds);
    let addresses = cluster.get_addresses();
    let stop = CancellationToken::new();
    // The runtime waits for its blocking tasks, so an error must stop them too.
    let _stop_guard = stop.clone().drop_guard();
    let (mut tasks, mut clients) = (JoinSet::new(), Vec::new());
    for index in 0..usize::from(options.clients) {
        // Short timeouts produce unknown outcomes.
        let timeout = Duration::from_millis([10_000, 2000, 700, 250, 10_000][index % 5]);
        let client = Client::connect(recorder, select_addresses(&addresses, index), timeout)?;
        for _ in 0..TASKS_PER_CLIENT {
            tasks.spawn(workload::run_writer(client.clone(), create_rng(), stop.clone()));
        }
        clients.push(client);
    }
    // A client that never writes has no last position that could hide a stale node.
    for address in &addresses {
        for consistency in [Consistency::Strong, Consistency::Local] {
            let client = Client::connect(recorder, vec![address.clone()], Duration::from_secs(2))?;
            for _ in 0..TASKS_PER_CLIENT {
                tasks.spawn(workload::run_reader(client.clone(), consistency, create_rng(), stop.clone()));
            }
            clients.push(client);
        }
    }
    for (table, client) in TABLES.iter().chain(&TABLES).zip(clients.iter().cycle()) {
        tasks.spawn(client.clone().run_watch(table, stop.clone()));
    }
    let duration = Duration::from_secs(options.duration_s);
    let index_client = Client::connect(recorder, addresses.clone(), HEALTHY_TIMEOUT)?;
    let index_build = tokio::spawn(build_order_index(index_client, duration / 5));
    let fault_rng = create_rng();
    for (index, address) in addresses.iter().enumerate() {
        let [reader, inserter, resolver] = [address, address, &addresses[(index + 1) % addresses.len()]]
            .map(|address| Client::connect(recorder, vec![address.clone()], Duration::from_secs(2)));
        let (reader, inserter, resolver) = (reader?, inserter?, resolver?);
        clients.extend([reader.clone(), inserter.clone(), resolver.clone()]);
        tasks.spawn(scans::run_page_reader(reader, create_rng(), stop.clone()));
        tasks.spawn(intent_ids::run_resolve_races(inserter, resolver, create_rng(), stop.clone()));
    }
    for client in clients.iter().take(options.clients.into()).step_by(8) {
        tasks.spawn(scans::run_document_writer(client.clone(), create_rng(), stop.clone()));
    }
    let document_client = Client::connect(recorder, addresses.clone(), HEALTHY_TIMEOUT)?;
    let document_builds = tokio::spawn(scans::build_document_indexes(document_client, duration));
    let burst = intent_ids::run_burst(recorder.clone(), addresses.clone(), options.burst_writes, duration / 3);
    let burst = tokio::spawn(burst);
    for _ in 0..options.http_callers {
        tasks.spawn(http::run_caller(recorder.clone(), cluster.get_http_urls(), create_rng(), stop.clone()));
    }
    for client in clients.iter().take(options.clients.into()).step_by(2) {
        tasks.spawn(allocation::run_allocator(client.clone(), create_rng(), stop.clone()));
        tasks.spawn(archive::count_moves(client.clone(), stop.clone()));
    }
    let mut node_clients = Vec::new();
    for address in &addresses {
        let client = Client::connect(recorder, vec![address.clone()], Duration::from_secs(2))?;
        tasks.spawn(archive::run_history_reader(client.clone(), create_rng(), stop.clone()));
        node_clients.push(client);
    }
    for client in [&clients[0], &node_clients[0]] {
        tasks.spawn(archive::run_feeds(client.clone(), create_rng(), stop.clone()));
    }
    for (client, rotation) in [(&clients[0], 1), (&node_clients[0], 2)] {
        let create_rng = || StdRng::seed_from_u64(options.seed.rotate_left(rotation));
        tasks.spawn(views::run_views(client.clone(), create_rng(), stop.clone()));
        tasks.spawn(views::run_coalesced_watches(client.clone(), create_rng(), stop.clone()));
    }
    clients.extend(node_clients.clone());
    let connect_client =
        |index| Client::connect(recorder, select_addresses(&addresses, index), Duration::from_secs(10));
    let schema_client = connect_client(0)?;
    tasks.spawn(drafts::run_schema_changes(schema_client.clone(), StdRng::seed_from_u64(!options.seed), stop.clone()));
    for index in 0..=addresses.len() {
        let (inserter, rng) = (connect_client(index)?, StdRng::seed_from_u64(options.seed ^ index as u64));
        tasks.spawn(drafts::run_inserter(inserter.clone(), schema_client.clone(), rng, stop.clone()));
        clients.push(inserter);
    }
    clients.push(schema_client);
    let (client, create_own_rng) = (connect_client(1)?, |index| StdRng::seed_from_u64(options.seed.rotate_left(index)));
    tasks.spawn(selections::run_selections(client.clone(), create_own_rng(1), stop.clone()));
    tasks.spawn(selections::run_refund_writer(client.clone(), create_own_rng(2), stop.clone()));
    tasks.spawn(selections::run_schema_changes(client.clone(), stop.clone()));
    clients.push(client);
    for (address, index) in addresses.iter().zip(1..) {
        let client = discovery::connect_client(recorder, address)?;
        tasks.spawn(workload::run_writer(client.clone(), StdRng::seed_from_u64(!options.seed ^ index), stop.clone()));
        clients.push(client);
    }
    let purge_client = Client::connect(recorder, addresses.clone(), Duration::from_secs(5))?;
    let purge = options.purge.then(|| tokio::spawn(purge::start_purge(purge_client, create_rng(), duration / 2)));
    let stop_retiring = stop.child_token();
    if options.retire_writers {
        let client = Client::connect(recorder, addresses.clone(), Duration::from_secs(5))?;
        tasks.spawn(retirement::run_retirements(client.clone(), stop_retiring.clone()));
        clients.push(client);
    }
    if let Some(mirror) = mirror {
        clients.extend(mirror.start_tasks(&mut tasks, duration, &stop)?);
    }
    let mut blocking_tasks = JoinSet::new();
    if options.overload_writes > 0 {
        let (recorder, addresses, rng, stop) = (recorder.clone(), addresses.clone(), create_rng(), stop.clone());
        let write_count = options.overload_writes;
        blocking_tasks.spawn_blocking(move || overload::run_waves(&recorder, &addresses, write_count, rng, &stop));
    }
    if options.embedded {
        let (cluster, recorder, rng, stop) = (cluster.clone(), recorder.clone(), create_rng(), stop.clone());
        blocking_tasks.spawn_blocking(move || embedded::run_embedded_nodes(&cluster, &recorder, rng, &stop));
    }
    let backups = tokio::spawn(backups::take_backups(
        cluster.clone(),
        recorder.clone(),
        options.backups,
        duration,
        options.retains_whole_history(),
    ));
    let workers = external::start_workers(&options.worker_command, &addresses, output_directory)?;
    let switch_over = OptionFuture::from(mirror.map(|mirror| mirror.switch_over(duration / 2))).map(Option::transpose);
    tokio::try_join!(faults::inject_faults(cluster, recorder, &options.faults, duration, fault_rng), switch_over)?;
    mirror.iter().for_each(|mirror| mirror.stop_promoted_nodes());
    stop_retiring.cancel();
    external::collect_workers(workers, recorder).await?;
    burst.await??;
    if tokio::time::timeout(HEALTHY_TIMEOUT, futures::future::join(index_build, document_builds)).await.is_err() {
        recorder.add_failure("the index build does not finish after all faults ended".to_owned());
    }
    if let Some(purge) = purge {
        match purge::search_markers(cluster, &node_clients, purge.await?).await {
            Ok(erasure) => recorder.update_history(|history| history.erasure = Some(erasure)),
            Err(error) => recorder.add_failure(format!("{error:#}")),
        }
    }
    for address in addresses {
        let client = Client::connect(recorder, vec![address.clone()], HEALTHY_TIMEOUT)?;
        if let Err(error) = decide_probe(&client, &format!("probe-{address}")).await {
            recorder.add_failure(format!("node {address} decides no write after all faults ended: {error}"));
        }
    }
    if let Err(error) = discovery::check_retired_address(cluster, &node_clients, options.seed).await {
        recorder.add_failure(format!("{error:#}"));
    }
    jobs::record_counts(cluster, recorder).await;
    cluster.kill_nodes();
    stop.cancel();
    futures::future::join_all(clients.iter().map(|client| client.database.close())).await;
    tasks.join_all().await;
    blocking_tasks.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
    Ok(backups.await?)
}

/// Retries while a wave of overload fills the node's queue, and if the connection closes during the first write: that
/// write has today's writer id, which the audit may have retired, so its outcome is unknown.
async fn decide_probe(client: &Client, key: &str) -> slotdb::Result<()> {
    let deadline = tokio::time::Instant::now() + HEALTHY_TIMEOUT;
    loop {
        let result = client.database.resolve_key(key).await;
        let is_retryable = match &result {
            Err(Error::Refused(RefusalReason::Overloaded | RefusalReason::LimitReached(_))) => true,
            Err(Error::OutcomeUnknown { cause, .. }) => cause.starts_with("the writer id is retired"),
            _ => false,
        };
        if !is_retryable || tokio::time::Instant::now() >= deadline {
            return result.map(drop);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn read_final_state(options: &RecordOptions, cluster: &Cluster, recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    let address = cluster.start_empty_node(cluster.get_live_prefix()).await?;
    let client = Client::connect(recorder, vec![address.clone()], HEALTHY_TIMEOUT)?;
    let writes = recorder.clone_writes();
    let unknown_writes = writes.iter().filter(|write| write.result == WriteResult::Unknown);
    resolve_intents(&client, unknown_writes.filter_map(|write| write.intent_id).collect()).await;
    let keyed_writes = writes.iter().filter(
        |write| matches!(&write.operation, Operation::Transaction(transaction) if transaction.idempotency_key.is_some()),
    );
    let lost_writes: Vec<_> = keyed_writes.clone().filter(|write| write.is_unknown_without_id()).collect();
    // A refusal of the resolves limits their client for a while.
    let client = Client::connect(recorder, vec![address], HEALTHY_TIMEOUT)?;
    for writes in lost_writes.chunks(FINAL_REQUEST_CONCURRENCY) {
        futures::future::join_all(writes.iter().map(|write| client.submit(write.operation.clone()))).await;
    }
    let repeats = keyed_writes.filter(|write| matches!(write.result, WriteResult::Decided(_))).step_by(4);
    let repeats = repeats.take(FINAL_REQUEST_CONCURRENCY).map(async |write| {
        if let Some(key) = crate::check::get_idempotency_key(write) {
            client.lookup_key(key).await;
        }
        client.submit(write.operation.clone()).await
    });
    futures::future::join_all(repeats).await;
    cluster.wait_until_inbox_is_empty(cluster.get_live_prefix()).await?;
    if options.retire_writers {
        retirement::resolve_from_log(cluster, &client).await?;
    }
    for table in TABLES.into_iter().chain([RECEIPTS]) {
        let read =
            client.scan_rows(table, Filter::Range(KeyRange::all()), Consistency::Strong, ScanOptions::default()).await;
        recorder.add_final_read(read.with_context(|| format!("the final scan of {table} failed"))?);
    }
    scans::read_document_indexes(&client).await?;
    // The log time of this read shows that the receipts in the final scan had not expired.
    client.get_rows(COUNTERS, vec![0.into()], Consistency::Strong).await;
    let end_position = client.export_conflicts().await?;
    let is_complete =
        archive::record_feed(&client, Position(0), end_position, tokio::time::sleep(HEALTHY_TIMEOUT)).await;
    anyhow::ensure!(is_complete, "the watch of the retained history does not reach position {end_position}");
    Ok(())
}

/// Repeats the requests that the node refuses, as long as it decides some. The checker reports the rest.
async fn resolve_intents(client: &Client, mut intent_ids: Vec<IntentId>) {
    while !intent_ids.is_empty() {
        let batch = intent_ids.split_off(intent_ids.len().saturating_sub(FINAL_RESOLVE_CONCURRENCY));
        let results = futures::future::join_all(batch.iter().map(|intent_id| client.resolve_intent(*intent_id))).await;
        if !results.iter().any(|result| matches!(result, WriteResult::Decided(_))) {
            return;
        }
        let refused = batch.into_iter().zip(results).filter(|(_, result)| matches!(result, WriteResult::NotApplied(_)));
        intent_ids.extend(refused.map(|(intent_id, _)| intent_id));
    }
}
