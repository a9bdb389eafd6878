//! Worker processes and the fleet that starts them.
//!
//! A worker talks to its parent in lines. It reads its [`WorkerConfig`], prints `ready`, reads the
//! [`Schedule`], runs, prints `done`, and exits when its standard input closes.

mod args;
mod external;
mod fleet;
mod hold_check;
mod load;
mod page_summary;
mod process_setup;
mod session;
mod stored_rows;
mod target;
mod tasks;
mod watches;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotdb_format::model::{KeyRange, Operation};

pub use self::hold_check::HoldCheck;
pub use args::{LoadArgs, ReadConsistency, RouteName, TransactionKind};
pub use fleet::{Fleet, FleetOptions};
pub use process_setup::{lower_priority, run_on_cores};
pub use session::{Scan, Session};
pub use target::Target;

use crate::history::{BestAvailable, ClientInfo, Clock, Schedule, Table, Write};
use crate::workload::{Request, Workload, WorkloadArgs};

/// A node executes 32 reads of one connection at a time, so a few connections would not reach the bucket's limit.
const CONNECTIONS_PER_SCRAPER: usize = 64;
const OBSERVER_INTERVAL: Duration = Duration::from_millis(2);
/// How long observers and watches outlast the load, to see its last writes.
const OBSERVER_GRACE_PERIOD: Duration = Duration::from_millis(1200);
const NODE_ADDRESS_LEAD_TIME: Duration = Duration::from_millis(300);
const RETAINED_HISTORY_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Buyer,
    Importer,
    Observer,
    Scraper,
}

#[derive(Clone, Serialize, Deserialize)]
struct WorkerConfig {
    role: Role,
    /// Unique within the role, over all machines.
    index: u32,
    /// The number of workers of this role, over all machines.
    role_count: u32,
    load: LoadArgs,
    target: Target,
    http_urls: Vec<String>,
    history_directory: PathBuf,
    records_node_address: bool,
}

impl WorkerConfig {
    /// This worker's indexes among `count`.
    fn select_share(&self, count: u32) -> impl ExactSizeIterator<Item = u32> {
        (self.index..count).step_by(self.role_count as usize)
    }
}

/// Creates the tables and the rows that the load needs. Several processes may do so at once.
pub async fn prepare_database(session: &Session, args: &LoadArgs) -> anyhow::Result<()> {
    session.create_tables(args).await?;
    if let Some(hold_check) = args.hold_check {
        hold_check.load_rows(session, args.get_checked_table()).await?;
    }
    if args.retain_log {
        let history_ms = Some(RETAINED_HISTORY_MS);
        session.execute_setup(Operation::SetRetention { history_ms, idempotency_key_ms: None }).await?;
    }
    if args.transactions == TransactionKind::BestAvailable {
        let length = Duration::from_secs((args.warmup + args.duration).into());
        session.create_stadium(BestAvailable::get_event_id(&args.workload, length)).await?;
    }
    if args.transactions == TransactionKind::Transfer {
        let result = session.execute_write(Write::OpenAccounts, session.clock.now()).await?;
        ensure!(result.is_acknowledged(), "opening the accounts ended as {result:?}");
    }
    Ok(())
}

/// The body of a worker process. It has one thread, unless it embeds a node.
pub fn run_worker_process() -> anyhow::Result<()> {
    // The tasks borrow it and the sessions until the process exits.
    let config: &WorkerConfig = Box::leak(Box::new(read_message()?));
    if !matches!(config.target, Target::Embedded { .. }) {
        lower_priority()?;
    }
    if config.load.idle_scheduling && config.role == Role::Buyer {
        process_setup::set_idle_scheduling().context("cannot apply --idle-scheduling")?;
    }
    if let Some(core_count) = config.load.worker_cores.filter(|_| matches!(config.role, Role::Buyer | Role::Scraper)) {
        process_setup::restrict_to_last_cores(core_count.into()).context("cannot apply --worker-cores")?;
    }
    let runtime = process_setup::create_runtime(Duration::from_millis(config.load.wake_interval_ms.into()))?;
    if let Some(command_line) = config.load.worker_command.as_ref().filter(|_| config.role == Role::Buyer) {
        return runtime.block_on(external::run_external_buyer(command_line, config));
    }
    let route = config.load.import_route.filter(|_| config.role == Role::Importer).unwrap_or(config.load.route);
    let open_database = || config.target.open_database(route.into(), config.load.get_timeout());
    // An embedded node opens after the start, so that its election is part of the run.
    let is_embedded = matches!(config.target, Target::Embedded { .. });
    let open_databases = async || {
        let connection_count = match config.role {
            Role::Buyer => config.select_share(config.load.get_connection_count()).len(),
            Role::Scraper => CONNECTIONS_PER_SCRAPER,
            _ => 1,
        };
        futures::stream::iter(0..connection_count).then(|_| open_database()).try_collect::<Vec<_>>().await
    };
    if config.role == Role::Buyer && config.load.stored_rows > 0 {
        runtime.block_on(stored_rows::load_stored_rows(config))?;
    }
    let databases = (!is_embedded).then(|| runtime.block_on(open_databases())).transpose()?;
    println!("ready");
    let schedule: Schedule = read_message()?;
    runtime.block_on(async {
        let databases = match databases {
            Some(databases) => databases,
            None => {
                Clock::start().sleep_until(schedule.load_start).await;
                open_databases().await?
            }
        };
        let is_observer = config.role == Role::Observer;
        let info = ClientInfo { schedule: Some(schedule), is_observer, ..config.load.create_client_info() };
        let name = format!("{:?}-{}", config.role, config.index).to_lowercase();
        let mut session = Session::create(databases[0].clone(), &config.history_directory, &name, info)?;
        session.hold_check = config.load.hold_check.map(|hold_check| (hold_check, config.load.get_checked_table()));
        if is_embedded {
            prepare_database(&session, &config.load).await?;
        }
        let sessions = Vec::from_iter(databases.into_iter().map(|database| session.with_database(database))).leak();
        tokio::try_join!(run_role(sessions, config, schedule), record_node_address(&session, config, schedule))?;
        session.finish()?;
        println!("done");
        if is_embedded {
            // The node keeps serving the other workers until all are done.
            tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await?;
        }
        anyhow::Ok(())
    })?;
    // Exiting now would take CPU from the requests of slower workers.
    Ok(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).map(drop)?)
}

pub fn read_message<T: DeserializeOwned>() -> anyhow::Result<T> {
    let line = std::io::stdin().lines().next().context("the parent process closed standard input")??;
    Ok(serde_json::from_str(&line)?)
}

async fn run_role(
    sessions: &'static [Session],
    config: &'static WorkerConfig,
    schedule: Schedule,
) -> anyhow::Result<()> {
    let args = &config.load;
    let workload_args = match config.role {
        Role::Observer => return observe_positions(&sessions[0], schedule).await,
        Role::Buyer => args.workload.clone(),
        Role::Importer => WorkloadArgs {
            rate: (u64::from(args.import_rate) * 1_000_000).div_ceil(args.import_row_bytes.into()).try_into()?,
            seed: !args.workload.seed,
            hold_share: 0.0,
            order_bytes: Some(args.import_row_bytes),
            ..Default::default()
        },
        Role::Scraper => WorkloadArgs {
            rate: 0,
            seed: args.workload.seed.rotate_left(32) ^ 1,
            read_rate: args.scraper_rate,
            order_read_share: 1.0,
            ..Default::default()
        },
    };
    let load = load::Load { sessions, args, schedule, role: config.role, acknowledged_orders: Default::default() };
    let (load, workload) =
        (&*Box::leak(Box::new(load)), Workload::new(&workload_args, config.index, config.role_count));
    let requests = tasks::run_tasks(|spawner| load.start_requests(workload, spawner));
    let watches = tasks::run_tasks(|spawner| watches::start_watches(sessions, config, schedule, spawner));
    let extra_orders = tasks::run_tasks(|spawner| load.start_requests(iter_extra_orders(config, schedule), spawner));
    tokio::try_join!(requests, extra_orders, watches).map(drop)
}

/// This worker's share of `--extra-order-rate`.
fn iter_extra_orders(config: &WorkerConfig, schedule: Schedule) -> impl Iterator<Item = Request> {
    let args = WorkloadArgs {
        rate: if config.role == Role::Buyer { config.load.extra_order_rate } else { 0 },
        seed: config.load.workload.seed.rotate_left(32) ^ 2,
        hold_share: 0.0,
        read_rate: 0,
        ..config.load.workload.clone()
    };
    let warmup = schedule.measure_start - schedule.load_start;
    Workload::new(&args, config.index, config.role_count)
        .take_while(move |request| request.scheduled_at < schedule.measure_end - schedule.measure_start)
        .map(move |request| Request { scheduled_at: warmup + request.scheduled_at, ..request })
}

/// Polls for the latest position with a `local` read that returns no row.
async fn observe_positions(session: &Session, schedule: Schedule) -> anyhow::Result<()> {
    session.clock.sleep_until(schedule.load_start).await;
    while session.clock.now() < schedule.end + OBSERVER_GRACE_PERIOD {
        let scan = Scan { is_strong: false, ..Scan::new(Table::Counters, KeyRange::prefix("none")) };
        session.execute_scan(scan).await?.ok();
        tokio::time::sleep(OBSERVER_INTERVAL).await;
    }
    Ok(())
}

async fn record_node_address(session: &Session, config: &WorkerConfig, schedule: Schedule) -> anyhow::Result<()> {
    // A history has one address, so it would be wrong for a worker's other connections.
    if !config.records_node_address || config.load.get_connection_count() > config.load.workers {
        return Ok(());
    }
    tokio::time::sleep((schedule.get_midpoint() - session.clock.now()).saturating_sub(NODE_ADDRESS_LEAD_TIME)).await;
    session.record_node_address().await
}
