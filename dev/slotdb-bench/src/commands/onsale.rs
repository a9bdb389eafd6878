//! `slotdb bench onsale`: start a cluster, run the load, kill everything, recover and check.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::FutureExt;
use slotdb_emulator::StorageProfile;
use slotdb_format::model::Route;
use slotdb_store::Bucket;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::progress::Progress;
use crate::archive::{Archive, archive_log};
use crate::checker::{CheckerArgs, ViolationKind, check_history};
use crate::cluster::{
    Cluster, ClusterOptions, Node, OWN_CLIENT_NAME, ProcessLinks, ResourceSample, create_bucket_options,
    sample_resources,
};
use crate::faults::{FaultInjector, FaultName};
use crate::history::{Clock, History};
use crate::mirror::{Mirror, MirrorMode, MirrorResult};
use crate::neighbour::{NeighbourArgs, NeighbourKind, NeighbourProcess, NeighbourReport};
use crate::recovery::record_final_state;
use crate::report::{Report, ReportArgs};
use crate::worker::{Fleet, FleetOptions, HoldCheck, LoadArgs, RouteName, Session, Target, prepare_database};

/// The time that a new cluster gets to finish its start-up work before it counts as idle.
const SETTLE_TIME: Duration = Duration::from_secs(1);
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, clap::Args)]
pub struct OnsaleArgs {
    #[command(flatten)]
    pub load: LoadArgs,
    /// Number of nodes. With 0, every worker embeds a node and starts it cold.
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1000))]
    pub nodes: u16,
    /// Latency model of the emulator.
    #[arg(long, value_enum, default_value_t = StorageProfile::Brief, default_value_if("preset", "national", "s3-bucket"))]
    pub storage_profile: StorageProfile,
    /// Limit each node's traffic with clients, nodes and the store to this bandwidth in each direction (Linux).
    #[arg(long, value_name = "MBIT_PER_SECOND", value_parser = clap::value_parser!(u32).range(1..))]
    pub link_mbit: Option<u32>,
    /// Run each node on N cores of its own, starting with the first (Linux).
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub node_cores: Option<u16>,
    /// Add a mirror with two nodes, 20 ms away. The run ends with its promotion, and compares it with the log.
    #[arg(long, value_enum, value_name = "MODE")]
    pub mirror: Option<MirrorMode>,
    /// What goes wrong halfway through the measurement.
    #[arg(long, value_enum, default_value_t = FaultName::None)]
    pub fault: FaultName,
    /// Inject the fault this many times, at even intervals. Each lasts at most a third of an interval.
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub fault_count: u32,
    /// Run one more client, which sends costly requests to the first node's HTTP API.
    #[arg(long, value_enum, value_name = "KIND")]
    pub neighbour: Option<NeighbourKind>,
    /// Number of rows that the neighbour loads [default: as its kind says].
    #[arg(long, value_name = "N", requires = "neighbour", value_parser = clap::value_parser!(u64).range(1..))]
    pub neighbour_rows: Option<u64>,
    /// Leave the cluster idle this long before the load, and report its request rate.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub idle: u32,
    #[command(flatten)]
    pub checker: CheckerArgs,
    #[command(flatten)]
    pub report: ReportArgs,
    /// Copy the log for the checker after the load instead of during it. --preset national does so.
    // Off by default, so that the checker reads the slots rather than their archive. At the national on-sale's rates it
    // leaves the nodes 1.5 more cores; see journal/national-benchmark.md.
    #[arg(long, default_value_if("preset", "national", "true"))]
    pub late_log_copy: bool,
    /// Keep the histories, the log archive and the nodes' logs in this new directory.
    #[arg(long, value_name = "PATH")]
    pub output_directory: Option<PathBuf>,
    /// Run the nodes from this build of slotdb, to compare it under the same workers, emulator and checker.
    #[arg(long, value_name = "PATH")]
    pub node_binary: Option<PathBuf>,
    /// Passed to every node: the flags of `slotdb serve`, and those of `slotdb bench node --help`.
    #[arg(last = true, value_name = "NODE_ARGUMENTS")]
    pub node_arguments: Vec<String>,
}

impl AsMut<LoadArgs> for OnsaleArgs {
    fn as_mut(&mut self) -> &mut LoadArgs {
        &mut self.load
    }
}

impl OnsaleArgs {
    pub fn create_cluster_options(&self) -> ClusterOptions {
        ClusterOptions {
            node_count: self.nodes.into(),
            spare_node_count: self.fault.get_spare_node_count(self.nodes.into()),
            storage_profile: self.storage_profile,
            seed: self.load.workload.seed,
            node_binary: self.node_binary.clone(),
            node_arguments: self.node_arguments.clone(),
            has_proxies: self.fault.needs_proxies(self.fault_count),
            link_mbit: self.link_mbit,
            node_core_count: self.node_cores.map(usize::from),
            has_http: self.neighbour.is_some() || self.load.http_watch_count > 0,
            has_disk_cache: !self.neighbour.is_some_and(NeighbourKind::reads_uncached_rows)
                && self.load.hold_check != Some(HoldCheck::UncachedRow),
            clock_skew_ms: self.fault.get_clock_skew_ms(),
        }
    }
}

pub async fn run_onsale(mut args: OnsaleArgs) -> anyhow::Result<Report> {
    let (fault, min_node_count) = (args.fault, args.fault.get_min_node_count());
    ensure!(
        usize::from(args.nodes) >= min_node_count,
        "--fault {} needs --nodes {min_node_count} or more",
        fault.get_name()
    );
    ensure!(
        !fault.needs_zonal_buckets() || args.storage_profile.has_zonal_buckets(),
        "--fault {} needs --storage-profile zonal or zonal-tail",
        fault.get_name()
    );
    ensure!(
        args.nodes > 0 || !args.storage_profile.has_zonal_buckets(),
        "--storage-profile {} needs --nodes 1 or more",
        args.storage_profile
    );
    ensure!(fault != FaultName::ReplaceNodes || args.fault_count == 1, "--fault replace-nodes needs --fault-count 1");
    ensure!(args.neighbour.is_none() || args.nodes > 0, "--neighbour needs --nodes 1 or more");
    ensure!(
        args.nodes > 0
            || (args.load.http_watch_count == 0 && args.load.stored_rows == 0 && args.load.connections.is_none()),
        "--http-watch-count, --stored-rows, --connections and --preset need --nodes 1 or more"
    );
    ensure!(
        args.link_mbit.is_none() || (args.nodes > 0 && cfg!(target_os = "linux")),
        "--link-mbit needs Linux and --nodes 1 or more"
    );
    ensure!(args.mirror.is_none() || args.nodes > 0, "--mirror needs --nodes 1 or more");
    ensure!(
        !fault.promotes_mirror()
            || (args.mirror.is_some() && args.fault_count == 1 && args.load.route != RouteName::Direct),
        "--fault {} needs --mirror, one fault, and another route than direct",
        fault.get_name()
    );
    args.load.idempotency_keys |= fault.needs_idempotency_keys();
    args.checker.require_success |= fault == FaultName::RollingRestart;
    ensure!(
        !fault.needs_direct_orders() || args.load.accepts_direct_orders(),
        "--fault {} needs --order-indexes 0 or 1, because a direct table cannot have a unique index",
        fault.get_name()
    );
    if fault.needs_direct_orders() && args.load.route == RouteName::Auto {
        args.load.route = RouteName::Direct;
    }
    args.load.validate()?;
    let Some(directory) = &args.output_directory else {
        let directory = tempfile::Builder::new().prefix("slotdb-bench-").tempdir()?;
        return run_in_directory(&args, directory.path()).await;
    };
    std::fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    run_in_directory(&args, directory).await
}

async fn run_in_directory(args: &OnsaleArgs, directory: &Path) -> anyhow::Result<Report> {
    let progress = Progress::start(&args.load);
    let cluster = Cluster::start(&args.create_cluster_options(), directory).await?;
    let bucket = Bucket::open(&create_bucket_options(&cluster.emulator.get_endpoint(), OWN_CLIENT_NAME))?;
    let mirror = match args.mirror {
        Some(mode) => Some(Mirror::start(&cluster, mode, &args.create_cluster_options(), directory).await?),
        None => None,
    };
    let run = Run { args, directory, cluster: &cluster, mirror: mirror.as_ref(), bucket: &bucket, progress: &progress };
    let result = run.measure_and_check().await;
    let nodes = cluster.nodes.iter().chain(mirror.iter().flat_map(|mirror| &mirror.nodes));
    futures::future::try_join_all(nodes.clone().map(Node::kill)).await?;
    let crashes: Vec<String> = nodes.flat_map(Node::take_crashes).collect();
    cluster.stop().await?;
    let mut report = if crashes.is_empty() { result? } else { result.context(crashes.join("\n"))? };
    crashes.iter().for_each(|crash| report.violations.add(ViolationKind::NodeCrash, format_args!("{crash}")));
    Ok(report)
}

struct LoadResult {
    /// Before the load, if it was measured.
    idle_put_rate: Option<f64>,
    resources: Vec<ResourceSample>,
    neighbour: NeighbourReport,
    mirror: MirrorResult,
}

struct Run<'a> {
    args: &'a OnsaleArgs,
    directory: &'a Path,
    cluster: &'a Cluster,
    mirror: Option<&'a Mirror<'a>>,
    bucket: &'a Bucket,
    progress: &'a Progress,
}

impl Run<'_> {
    async fn measure_and_check(&self) -> anyhow::Result<Report> {
        let archive = (!self.args.load.retain_log).then(|| self.directory.join("log.archive"));
        let (start, stop) = (CancellationToken::new(), CancellationToken::new());
        if !self.args.late_log_copy {
            start.cancel();
        }
        let archiver = AbortOnDropHandle::new(tokio::spawn({
            let (bucket, archive, start, stop) = (self.bucket.clone(), archive.clone(), start.clone(), stop.clone());
            async move {
                start.cancelled().await;
                if let Some(path) = archive { archive_log(bucket, &path, stop).await } else { Ok(()) }
            }
        }));
        let work = async {
            let result = self.run_load().await?;
            start.cancel();
            self.progress.set_phase("recovering from the bucket");
            if result.mirror.promotion.is_none() {
                self.recover_on_new_node().await?;
            }
            let table_prefix = self.args.load.create_client_info().table_prefix;
            let promoted = self.mirror.map(|mirror| mirror.read_promoted_state(&result.mirror, &table_prefix));
            let promoted = futures::future::OptionFuture::from(promoted).await.transpose()?;
            stop.cancel();
            Ok((result, promoted))
        };
        let ((LoadResult { idle_put_rate, resources, neighbour, mirror }, promoted), ()) =
            tokio::try_join!(work, archiver.map(|result| result?))?;

        self.progress.set_phase("checking the history");
        let archive = Archive::complete(archive, self.bucket, self.directory).await?;
        // The checker needs the memory of the bucket.
        self.cluster.kill_emulator().await?;
        let check_start = Instant::now();
        let history = History::load(&[self.directory.to_owned()])?;
        let check = check_history(&history, &archive, self.args.checker, self.directory)?;
        let mut report = Report::new(&history, check, &resources, &self.args.report)?;
        report.add_number("recovery_and_check_s", (Clock::start().now() - history.get_schedule().end).as_secs_f64());
        report.add_number("check_s", check_start.elapsed().as_secs_f64());
        if let Some(promoted) = promoted {
            mirror.add_figures(&mut report);
            promoted.check_history(&mirror, &history, &archive, &mut report)?;
        }
        report.add_figures(neighbour.figures);
        for answer in neighbour.wrong_answers {
            report.violations.add(ViolationKind::WrongNeighbourAnswer, format_args!("{answer}"));
        }
        if let Some(rate) = idle_put_rate {
            report.add_number("idle_put_requests_per_second", rate);
        }
        Ok(report)
    }

    async fn run_load(&self) -> anyhow::Result<LoadResult> {
        let (args, cluster) = (self.args, self.cluster);
        let target = if cluster.nodes.is_empty() {
            Target::Embedded { endpoint: cluster.emulator.get_endpoint() }
        } else {
            let session = self.open_session(cluster.get_addresses(), "setup").await?;
            prepare_database(&session, &args.load).await?;
            session.finish()?;
            Target::from_addresses(cluster.get_addresses()).with_discovery(args.fault == FaultName::ReplaceNodes)
        };
        self.progress.set_phase("starting the workers");
        let options = FleetOptions {
            target,
            http_urls: cluster.iter_started_nodes().map(Node::get_http_url).collect(),
            history_directory: self.directory.to_owned(),
            machine_index: 0,
            machine_count: 1,
            records_node_address: !matches!(args.fault, FaultName::None | FaultName::Random),
        };
        let mut fleet = Fleet::start(&args.load, options).await?;
        let idle_put_rate = if args.idle > 0 { Some(self.measure_idle_put_rate().await?) } else { None };
        let neighbour = self.start_neighbour().await?;
        if !cluster.nodes.is_empty() {
            cluster.wait_until_healthy().await?;
        }
        let schedule = fleet.send_schedule(None).await?;
        let injector = FaultInjector::new(cluster, &args.load, self.directory, schedule);
        let on_fault = |fault: FaultName| self.progress.print_event(schedule, &fault.get_name());
        let worker_ids = fleet.get_process_ids();
        let run_neighbour = async {
            let Some(neighbour) = neighbour else { return Ok(NeighbourReport::default()) };
            neighbour.run_schedule(schedule).await
        };
        let run_mirror = async {
            let Some(mirror) = self.mirror else { return Ok(MirrorResult::default()) };
            mirror.run_schedule(schedule, args.fault).await
        };
        let (mirror, neighbour, (), (), resources, ()) = tokio::try_join!(
            run_mirror,
            run_neighbour,
            fleet.wait_until_done(schedule),
            injector.run_faults(args.fault, args.fault_count, &on_fault),
            sample_resources(cluster, self.bucket, &worker_ids, schedule.measure_start, schedule.measure_end),
            self.progress.follow_load(cluster, schedule).map(Ok),
        )?;
        if let Some(mirror) = self.mirror {
            mirror.disable_failover(args.fault).await?;
        }
        cluster.kill_nodes().await?;
        fleet.kill_all().await?;
        Ok(LoadResult { idle_put_rate, resources, neighbour, mirror })
    }

    async fn start_neighbour(&self) -> anyhow::Result<Option<NeighbourProcess>> {
        let Some(kind) = self.args.neighbour else { return Ok(None) };
        self.progress.set_phase("loading the neighbour's rows");
        let (url, endpoint) = (self.cluster.nodes[0].get_http_url(), self.cluster.emulator.get_endpoint());
        NeighbourProcess::start(NeighbourArgs {
            security_directory: None,
            kind,
            url,
            endpoint,
            rows: self.args.neighbour_rows,
            seed: self.args.load.workload.seed,
        })
        .await
        .map(Some)
    }

    async fn measure_idle_put_rate(&self) -> anyhow::Result<f64> {
        self.progress.set_phase("idle");
        let start = Clock::start().now() + SETTLE_TIME;
        let duration = Duration::from_secs(self.args.idle.into());
        let samples = sample_resources(self.cluster, self.bucket, &[], start, start + duration).await?;
        Ok(samples[samples.len() - 1].put_count.saturating_sub(samples[0].put_count) as f64 / duration.as_secs_f64())
    }

    /// A node with an empty disk takes over, folds the inbox and serves a scan of every table.
    async fn recover_on_new_node(&self) -> anyhow::Result<()> {
        self.cluster.nodes.iter().try_for_each(Node::wipe_disk)?;
        let endpoint = self.cluster.emulator.get_endpoint();
        let options = ClusterOptions { link_mbit: None, node_core_count: None, ..self.args.create_cluster_options() };
        let node =
            Node::create(self.cluster.nodes.len(), &endpoint, self.directory, &options, &ProcessLinks::default())
                .await?;
        if self.args.storage_profile == StorageProfile::S3Bucket {
            // Its request limits would set the time of the final scan.
            self.cluster.emulator.set_profile(StorageProfile::None).await?;
        }
        node.start().await?;
        let (target, info) = (Target::from_addresses(vec![node.get_address()]), self.args.load.create_client_info());
        let result = record_final_state(&target, self.bucket, self.directory, &info).await;
        node.kill().await?;
        node.wipe_disk()?;
        let crashes = node.take_crashes();
        ensure!(crashes.is_empty(), "{}", crashes.join("\n"));
        result.context("a new node cannot serve the final state")
    }

    async fn open_session(&self, addresses: Vec<String>, name: &str) -> anyhow::Result<Session> {
        let database = Target::from_addresses(addresses).open_database(Route::Log, SETUP_TIMEOUT).await?;
        Session::create(database, self.directory, name, self.args.load.create_client_info())
    }
}
