//! Starts one machine's worker processes and runs them to a common schedule.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use slotdb_testkit::{ChildProcess, create_command, get_running_binary};

use super::process_setup::configure_address_space;
use super::{LoadArgs, Role, Target, WorkerConfig};
use crate::history::{Clock, Schedule, UnixMicros};

/// Observers over all machines. Each picks its node at random.
const OBSERVER_COUNT: u32 = 3;
const MEGABYTES_PER_IMPORTER: u32 = 25;
const READS_PER_SCRAPER: u32 = 5_000;
/// Processes that are started before the first of them must be ready. It bounds the connection burst.
const START_BATCH_SIZE: usize = 128;
const READY_TIMEOUT: Duration = Duration::from_secs(120);

pub struct FleetOptions {
    pub target: Target,
    pub http_urls: Vec<String>,
    pub history_directory: PathBuf,
    pub machine_index: u32,
    pub machine_count: u32,
    pub records_node_address: bool,
}

pub struct Fleet {
    processes: Vec<ChildProcess>,
    load: LoadArgs,
}

impl Fleet {
    /// Returns once this machine's share of the workers is connected.
    pub async fn start(load: &LoadArgs, options: FleetOptions) -> anyhow::Result<Self> {
        let roles = [
            (Role::Buyer, load.workers),
            (Role::Observer, OBSERVER_COUNT),
            (Role::Importer, u32::from(load.import_rate).div_ceil(MEGABYTES_PER_IMPORTER)),
            (Role::Scraper, load.scraper_rate.div_ceil(READS_PER_SCRAPER)),
        ];
        let configs = roles.into_iter().flat_map(|(role, role_count)| {
            let indexes = (options.machine_index..role_count).step_by(options.machine_count as usize);
            indexes.map(move |index| (role, index, role_count))
        });
        let configs = configs.map(|(role, index, role_count)| WorkerConfig {
            role,
            index,
            role_count,
            load: load.clone(),
            target: options.target.clone(),
            http_urls: options.http_urls.clone(),
            history_directory: options.history_directory.clone(),
            records_node_address: options.records_node_address,
        });
        Self::start_processes("worker-process", configs.collect(), load).await
    }

    /// Starts `slotdb bench SUBCOMMAND` for each config. It must follow the line protocol of a worker.
    pub async fn start_processes<T: Serialize>(
        subcommand: &str,
        configs: Vec<T>,
        load: &LoadArgs,
    ) -> anyhow::Result<Self> {
        // Each transaction of `--stored-rows` has a timeout of its own.
        let ready_timeout = if load.stored_rows > 0 { Duration::MAX } else { READY_TIMEOUT };
        let mut processes = Vec::new();
        for batch in configs.chunks(START_BATCH_SIZE) {
            let first_index = processes.len();
            for config in batch {
                let mut command = create_command(&get_running_binary()?);
                command.args(["bench", subcommand]);
                configure_address_space(&mut command, load);
                let mut process = ChildProcess::spawn(format!("worker {}", processes.len()), command)?;
                process.send_message(config).await?;
                processes.push(process);
            }
            for process in &mut processes[first_index..] {
                process.wait_for_line("ready", ready_timeout).await?;
            }
        }
        Ok(Self { processes, load: load.clone() })
    }

    pub fn get_process_ids(&self) -> Vec<u32> {
        self.processes.iter().filter_map(ChildProcess::get_id).collect()
    }

    /// Tells the workers to begin at `load_start`, or else as soon as all of them can know the time.
    pub async fn send_schedule(&mut self, load_start: Option<UnixMicros>) -> anyhow::Result<Schedule> {
        let lead_time = Duration::from_millis(200) + Duration::from_micros(250) * self.processes.len() as u32;
        let load_start = load_start.unwrap_or_else(|| Clock::start().now() + lead_time);
        let measure_start = load_start + Duration::from_secs(self.load.warmup.into());
        let measure_end = measure_start + Duration::from_secs(self.load.duration.into());
        let end = measure_end + Duration::from_secs(self.load.cooldown.into());
        let schedule = Schedule { load_start, measure_start, measure_end, end };
        for process in &mut self.processes {
            process.send_message(&schedule).await?;
        }
        Ok(schedule)
    }

    /// Waits until every worker has completed its history. Fails as soon as one of them fails.
    pub async fn wait_until_done(&mut self, schedule: Schedule) -> anyhow::Result<()> {
        let timeout = (schedule.end - Clock::start().now()) + 3 * self.load.get_timeout() + READY_TIMEOUT;
        let waits: FuturesUnordered<_> =
            self.processes.iter_mut().map(|process| process.wait_for_line("done", timeout)).collect();
        waits.try_collect::<Vec<String>>().await.map(drop).context("the load failed")
    }

    pub async fn kill_all(self) -> anyhow::Result<()> {
        futures::future::try_join_all(self.processes.into_iter().map(ChildProcess::kill)).await.map(drop)
    }
}
