//! Flags that describe the load.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use slotdb_format::model::{Name, Route};

use super::HoldCheck;
use crate::history::{ClientInfo, Table, Write};
use crate::workload::{Hold, WorkloadArgs};

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct LoadArgs {
    /// Number of worker processes.
    #[arg(long, default_value_t = 400, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=20_000))]
    pub workers: u32,
    /// Connections over all workers [default: one for each]. A request takes one of its worker's at random.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub connections: Option<u32>,
    #[command(flatten)]
    pub workload: WorkloadArgs,
    /// Length of the measured load.
    #[arg(long, default_value_t = 60, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub duration: u32,
    /// Load before the measurement. It is checked but not timed.
    #[arg(long, default_value_t = 2, value_name = "SECONDS")]
    pub warmup: u32,
    /// Load after the measurement. The report says how soon it has the latency of the warm-up again.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub cooldown: u32,
    /// Further orders per second on the same connections, during the measurement only.
    #[arg(long, default_value_t = 0, value_name = "ORDERS_PER_SECOND", conflicts_with_all = ["blocking", "worker_command"])]
    pub extra_order_rate: u32,
    /// How orders become durable.
    #[arg(long, value_enum, default_value_t = RouteName::Auto)]
    pub route: RouteName,
    /// What a checked write does.
    #[arg(long, value_enum, default_value_t = TransactionKind::Hold)]
    pub transactions: TransactionKind,
    /// Give every hold an idempotency key.
    #[arg(long)]
    pub idempotency_keys: bool,
    /// Make every hold check other rows too.
    #[arg(long, value_enum, value_name = "ROWS", conflicts_with_all = ["idempotency_keys", "worker_command"])]
    pub hold_check: Option<HoldCheck>,
    /// Consistency of the reads of --read-rate.
    #[arg(long, value_enum, default_value_t = ReadConsistency::Local)]
    pub read_consistency: ReadConsistency,
    /// Watches of one section each, over all workers. They are as skewed as the holds.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub watch_count: u32,
    /// Further watches, as server-sent events of the HTTP API.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub http_watch_count: u32,
    /// Orders that are stored before the load. Reads of old orders then choose among these.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub stored_rows: u64,
    /// Uniform reads of the stored orders per second, from further processes.
    #[arg(long, default_value_t = 0, value_name = "READS_PER_SECOND", requires = "stored_rows")]
    pub scraper_rate: u32,
    /// Closed loop: each worker has one request in flight, and latency counts from its actual start.
    #[arg(long)]
    pub blocking: bool,
    /// Wake each worker at most this often to send what is due. The wait counts as latency.
    // Off by default, since it adds up to its value to every latency. Turn it on when the workers' wake-ups
    // saturate a machine that they share with the nodes; see journal/sequencer-throughput.md.
    #[arg(long, default_value_t = 0, value_name = "MS")]
    pub timer_resolution_ms: u16,
    /// Wake each worker at most this often, for responses too. Both waits count as latency.
    // Off by default, since it adds about its value to every latency. Turn it on when the workers' wake-ups
    // saturate a machine that they share with the nodes; see journal/client-cpu.md.
    #[arg(long, default_value_t = 0, value_name = "MS")]
    pub wake_interval_ms: u8,
    /// Run the workers only on CPUs that the nodes leave idle (Linux's SCHED_IDLE). Their wait counts as latency.
    // Off by default, since any other program on the machine then starves the workers. Turn it on near
    // saturation, where it gains about 10% of throughput; see journal/sequencer-throughput.md.
    #[arg(long)]
    pub idle_scheduling: bool,
    /// Run the workers only on the last N cores (Linux). Their wait counts as latency.
    // Off by default, since the right number depends on the machine. Turn it on when the workers and the nodes together
    // saturate it: a worker then handles more events for each wake-up; see journal/client-cpu.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub worker_cores: Option<u16>,
    /// Shell command of a program that sends each worker's orders and holds through another client,
    /// such as "python bindings/python/benchmarks/onsale_worker.py".
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["transactions", "idempotency_keys", "blocking", "read_rate", "connections", "watch_count", "http_watch_count", "stored_rows", "json_orders", "order_indexes", "order_idempotency_keys"])]
    pub worker_command: Option<String>,
    /// Rate of a background import, in megabytes per second.
    #[arg(long, default_value_t = 0, value_name = "MB_PER_SECOND")]
    pub import_rate: u16,
    /// Size of an imported row.
    #[arg(long, default_value_t = 100_000, value_name = "BYTES", value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub import_row_bytes: u32,
    /// How imported rows become durable [default: as --route].
    #[arg(long, value_enum, value_name = "ROUTE")]
    pub import_route: Option<RouteName>,
    /// How long a client tries to complete one request.
    #[arg(long, default_value_t = 30_000, value_name = "MS")]
    pub request_timeout_ms: u32,
    /// Set the database's history retention to a day, so that no slot is deleted before it is checked.
    #[arg(long)]
    pub retain_log: bool,
    /// Start of the table names. Use a new one for each run on the same database.
    #[arg(long, default_value = "bench", value_name = "NAME")]
    pub table_prefix: String,
}

impl LoadArgs {
    /// Fails on flags that contradict each other.
    pub fn validate(&self) -> anyhow::Result<()> {
        let connection_count = self.get_connection_count();
        ensure!(
            connection_count >= self.workers,
            "--connections {connection_count} is below --workers {}",
            self.workers
        );
        ensure!(self.scraper_rate == 0 || self.stored_rows > 0, "--scraper-rate needs --stored-rows 1 or more");
        ensure!(
            self.accepts_direct_orders() || ![Some(self.route), self.import_route].contains(&Some(RouteName::Direct)),
            "route direct needs --order-indexes 0 or 1, because a direct table cannot have a unique index"
        );
        Ok(())
    }

    pub fn get_connection_count(&self) -> u32 {
        self.connections.unwrap_or(self.workers)
    }

    pub fn get_indexes(&self) -> &'static [Table] {
        &Table::INDEXES[..self.workload.order_indexes.into()]
    }

    pub fn accepts_direct_orders(&self) -> bool {
        !self.get_indexes().contains(&Table::ReferenceIndex)
    }

    pub fn create_hold(&self, hold: Hold, ttl_ms: Option<u32>) -> Write {
        Write::Hold { hold, ttl_ms, has_idempotency_key: self.idempotency_keys }
    }

    pub fn get_checked_table(&self) -> Name {
        format!("{}_checked", self.table_prefix).into()
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.request_timeout_ms.into())
    }

    pub fn create_client_info(&self) -> ClientInfo {
        ClientInfo {
            table_prefix: self.table_prefix.clone(),
            order_index_count: self.workload.order_indexes,
            ..Default::default()
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum RouteName {
    Auto,
    Direct,
    Log,
}

impl From<RouteName> for Route {
    fn from(name: RouteName) -> Self {
        match name {
            RouteName::Auto => Self::Auto,
            RouteName::Direct => Self::Direct,
            RouteName::Log => Self::Log,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum TransactionKind {
    /// Take 1 to 8 adjacent seats.
    Hold,
    /// Take seats for 2 s, then confirm, extend, release or abandon them.
    Lifecycle,
    /// Take seats for 5 s, then confirm them with an order (57%), release them (20%) or let them expire.
    Checkout,
    /// Take the best 1 to 8 adjacent seats of the one event that is on sale, which the leader chooses.
    BestAvailable,
    /// Change one counter that has a floor.
    Counter,
    /// Move money between 200 accounts.
    Transfer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum ReadConsistency {
    Local,
    Strong,
}
