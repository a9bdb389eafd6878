//! The settings and the fault schedule of one run.
//!
//! Each seed enables a random subset of the fault kinds, because a run with every kind at once makes
//! too little progress to reach deep states.

use std::num::NonZeroU64;
use std::time::Duration;

use slotdb_checkpoint::{ArchiveConfig, JobConfig, Retention};
use slotdb_client::ClientLimits;
use slotdb_cluster::NodeTuning;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_log::SlotPolicy;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_txn::scheduler::SchedulerLimits;

use super::faults::{FAULT_KIND_COUNT, Fault, NodeFault, draw_faults, draw_lasting_fault, draw_stale_takeover};
use crate::environment::{NetworkFaults, Random, RequestFailure, RequestFault, StoreFaults};
use crate::process::{ClientSettings, EngineSettings, NodeSettings, Trigger};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub nodes: Vec<NodeSettings>,
    pub clients: Vec<ClientSettings>,
    pub put_latency_ms: u64,
    pub is_listing_ordered: bool,
    pub store_faults: StoreFaults,
    pub request_fault: Option<RequestFault>,
    pub network_faults: NetworkFaults,
    /// Each fault with its time since the start.
    pub faults: Vec<(Duration, Fault)>,
    /// When the faults and the workload end.
    pub duration: Duration,
    /// Faults of the numbered nodes that then start, and last until the remaining nodes have made progress.
    pub lasting_faults: Vec<(usize, NodeFault)>,
    /// The share of all attempts that get a transient error beside those faults.
    pub lasting_error_probability: f64,
    /// The least time for which writes go on beside those faults.
    pub min_lasting_duration: Duration,
    /// Whether the run ends with minutes of idleness, in which deleted values must leave the bucket.
    pub is_erasure_checked: bool,
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Self {
        let scenario = Self::new_regional(seed);
        let scenario = if seed % 7 < 2 { scenario.add_zonal_buckets() } else { scenario };
        let scenario = match seed % 19 {
            0..5 => scenario.add_segments(),
            5..9 => scenario.add_mixed_segments(),
            _ => scenario,
        };
        match seed % 17 {
            5 => scenario.add_upgrade(ClusterVersion::V4),
            _ if seed % 34 == 11 => scenario.add_upgrade(ClusterVersion::V5),
            _ => scenario,
        }
    }

    /// The scenario of `seed` without zonal buckets.
    pub fn new_regional(seed: u64) -> Self {
        let random = &mut Random::new(!seed);
        if seed % 4 == 3 {
            return Self::new_stale_takeover(seed);
        }
        let mut scenario = Self::draw_scenario(seed, random.choose(&[1, 2, 2, 3, 3, 3, 3, 4, 5]), random);
        if seed % 8 == 1 {
            scenario.add_store_clock_faults(random);
        }
        if seed % 8 == 2 {
            scenario.request_fault =
                Some(RequestFault { kind: None, failure: random.choose(&RequestFailure::ALL), probability: 0.1 });
        }
        if seed.is_multiple_of(3) {
            // Nodes then answer from the bucket what has left their memory.
            scenario.nodes.iter_mut().for_each(|node| node.retention.default_ms += 2000);
        }
        if scenario.lasting_faults.is_empty() && scenario.nodes.len() > 1 {
            scenario.add_lasting_request_fault(random);
        }
        if seed % 13 == 6 {
            // Nodes that replace each other in turn then pass the limit of takeovers.
            scenario.min_lasting_duration = Duration::from_secs(20);
        }
        scenario.is_erasure_checked = seed % 45 == 20;
        if seed % 50 == 49 {
            scenario.stretch_time();
        }
        scenario
    }

    /// Pauses nodes at steps of one takeover for so long that a successor's garbage collection
    /// passes them. Independent faults reach those states in fewer than 1 of 1,000 seeds.
    pub fn new_stale_takeover(seed: u64) -> Self {
        let random = &mut Random::new(!seed);
        let node_count = random.draw_integer(2..=4) as usize;
        let mut scenario = Self::draw_scenario(seed, node_count, random);
        // A takeover of a window below 4 writes no extra fences, which would hide a missing one.
        let window = random.choose(&[1, 2, 3]);
        for node in &mut scenario.nodes {
            node.tuning.slot_policy.window = window;
            node.tuning.layer_age = Duration::from_millis(100);
            node.retention.default_ms = 0;
        }
        scenario.clients = (0..node_count)
            .map(|node_index| ClientSettings { max_interval_ms: 120, ..ClientSettings::new_pinned(node_index) })
            .collect();
        let start = if random.draw_bool(0.2) { Duration::ZERO } else { random.draw_duration(500..=2000) };
        scenario.faults =
            draw_stale_takeover(node_count, random).into_iter().map(|(delay, fault)| (start + delay, fault)).collect();
        scenario.duration = start + Duration::from_secs(9);
        if random.draw_bool(0.7) {
            scenario.store_faults = StoreFaults::default();
        }
        scenario
    }

    /// One kind of request fails for one node, in some runs beside sporadic errors for all.
    fn add_lasting_request_fault(&mut self, random: &mut Random) {
        let kinds = ["GET", "GET log", "GET floor", "GET inbox", "GET tables", "LIST", "PUT", "PUT log", "DELETE"];
        self.lasting_faults =
            vec![(random.draw_index(self.nodes.len()), NodeFault::FailRequests(random.choose(&kinds)))];
        self.lasting_error_probability = random.choose(&[0.0, 0.03]);
    }

    /// Makes the store's clock the only wrong one, in some runs from the start.
    fn add_store_clock_faults(&mut self, random: &mut Random) {
        self.faults.retain(|(_, fault)| {
            !matches!(fault, Fault::Node(_, NodeFault::SetWallClockOffset { .. } | NodeFault::SetClockRate { .. }))
        });
        for _ in 0..random.draw_integer(1..=3) {
            let step_time = random.draw_duration(0..=self.duration.as_millis() as u64);
            let time = random.choose(&[Duration::ZERO, step_time, step_time]);
            let offset_ms = random.choose(&[0, 2000, -2000, 86_400_000, -86_400_000]);
            self.faults.push((time, Fault::SetStoreClockOffset { offset_ms }));
        }
    }

    /// Reaches the timeouts of 30 to 60 s, such as the eviction of an idle writer's record.
    fn stretch_time(&mut self) {
        const FACTOR: u32 = 12;
        self.duration *= FACTOR;
        self.clients.iter_mut().for_each(|client| client.max_interval_ms *= u64::from(FACTOR));
        for (time, fault) in &mut self.faults {
            *time *= FACTOR;
            if let Fault::Node(_, NodeFault::Pause(duration) | NodeFault::Suspend { duration, .. })
            | Fault::Arm(Trigger { duration, .. }) = fault
            {
                *duration *= FACTOR;
            }
        }
    }

    fn draw_scenario(seed: u64, node_count: usize, random: &mut Random) -> Self {
        let client_count = random.draw_integer(2..=4) as usize;
        let duration = random.draw_duration(3000..=9000);
        let mut draw_probability = || random.choose(&[0.0, 0.0, 0.005, 0.03, 0.1]);
        let store_faults = StoreFaults {
            slow_probability: draw_probability(),
            error_probability: draw_probability(),
            transient_error_probability: 0.0,
            lost_response_probability: draw_probability(),
            late_probability: draw_probability(),
            conflict_probability: draw_probability(),
        };
        let network_faults = NetworkFaults { delay_probability: draw_probability() / 10.0 };
        let kinds: Vec<usize> = (0..random.draw_integer(1..=6)).map(|_| random.draw_index(FAULT_KIND_COUNT)).collect();
        let fault_count = random.draw_integer(0..=14);
        let mut faults = Vec::new();
        for _ in 0..fault_count {
            let start = random.draw_duration(0..=duration.as_millis() as u64);
            let drawn = draw_faults(random.choose(&kinds), node_count, client_count, random);
            faults.extend(drawn.into_iter().map(|(delay, fault)| (start + delay, fault)));
        }
        let shared = draw_node_settings(random);
        let are_nodes_alike = random.draw_bool(0.4);
        let mut scenario = Self {
            seed,
            nodes: (0..node_count)
                .map(|_| if are_nodes_alike { shared.clone() } else { draw_node_settings(random) })
                .collect(),
            clients: (0..client_count).map(|_| draw_client_settings(node_count, random)).collect(),
            put_latency_ms: random.choose(&[8, 30, 80, 80]),
            is_listing_ordered: random.draw_bool(0.5),
            store_faults,
            request_fault: None,
            is_erasure_checked: false,
            network_faults,
            faults,
            duration,
            lasting_error_probability: 0.0,
            min_lasting_duration: Duration::ZERO,
            lasting_faults: (0..random.choose(&[0, 0, 1, 1, 2, 3]))
                .map(|_| draw_lasting_fault(node_count, random))
                .collect(),
        };
        // A takeover then checks the floor between its fences, as after a long backlog.
        let pass_slot_count = NonZeroU64::new(8).filter(|_| seed % 11 == 4);
        for node in scenario.nodes.iter_mut().filter(|node| node.tuning.slot_policy.window <= 4) {
            node.tuning.takeover_pass_slot_count = pass_slot_count;
        }
        scenario
    }

    /// Without any fault, as a base for directed tests. It has no clients.
    pub fn new_healthy(seed: u64, node_count: usize) -> Self {
        let node = NodeSettings {
            tuning: NodeTuning::default(),
            retention: Retention { default_ms: 60_000, min_ms: 0, ..Retention::default() },
            checkpoint_poll_interval: Duration::from_secs(1),
            has_zones: false,
            serves_mirror: false,
            engine: EngineSettings {
                tree: TreeConfig::default(),
                archive: ArchiveConfig::default(),
                jobs: JobConfig::default(),
                cache_bytes: 16 << 20,
                is_warming: true,
                load_page_limit: 4096,
                history_step_bytes: slotdb_history::DEFAULT_STEP_BYTES,
            },
        };
        Self {
            seed,
            nodes: vec![node; node_count],
            clients: Vec::new(),
            put_latency_ms: 80,
            is_listing_ordered: true,
            store_faults: StoreFaults::default(),
            request_fault: None,
            is_erasure_checked: false,
            network_faults: NetworkFaults::default(),
            faults: Vec::new(),
            duration: Duration::ZERO,
            lasting_faults: Vec::new(),
            lasting_error_probability: 0.0,
            min_lasting_duration: Duration::ZERO,
        }
    }
}

/// Layers and retention are tiny, so that garbage collection overtakes a process within one pause.
fn draw_node_settings(random: &mut Random) -> NodeSettings {
    let defaults = NodeTuning::default();
    let slot_policy = SlotPolicy {
        window: random.choose(&[1, 2, 2, 3, 4, 8, 16]),
        slot_interval: Duration::from_millis(random.choose(&[0, 1, 5, 20])),
        max_slot_wait: Duration::from_millis(random.choose(&[0, 5, 20])),
        max_bytes_per_second: random.choose(&[0, 100_000, defaults.slot_policy.max_bytes_per_second]),
        ..defaults.slot_policy
    };
    let tuning = NodeTuning {
        slot_policy: if random.draw_bool(0.15) { defaults.slot_policy } else { slot_policy },
        max_pending_intents: random.choose(&[6, defaults.max_pending_intents, defaults.max_pending_intents]),
        layer_bytes: random.choose(&[500, 4000, defaults.layer_bytes]),
        layer_age: Duration::from_millis(random.choose(&[50, 200, 200, 1000])),
        max_memory_state_bytes: if random.draw_bool(0.1) { 20_000 } else { defaults.max_memory_state_bytes },
        backlog_bytes: random.choose(&[500, 8000, defaults.backlog_bytes]),
        apply_step_bytes: random.choose(&[0, 4000, defaults.apply_step_bytes]),
        min_direct_followers: 2,
        max_direct_senders: 3,
        scheduler_limits: draw_scheduler_limits(random),
        ..defaults
    };
    NodeSettings {
        retention: Retention {
            default_ms: random.choose(&[0, 100, 1000, 30_000]),
            min_ms: 0,
            recent_ms: tuning.layer_age.as_millis() as u64,
            replay_bytes: tuning.backlog_bytes as u64,
        },
        checkpoint_poll_interval: Duration::from_millis(random.choose(&[200, 1000])),
        tuning,
        engine: draw_engine_settings(random),
        has_zones: false,
        serves_mirror: false,
    }
}

/// With tiny limits, ordinary rows take the paths of large ones: higher classes, truncated loads and full queues.
fn draw_scheduler_limits(random: &mut Random) -> SchedulerLimits {
    let defaults = SchedulerLimits::default();
    let min_prepared_bytes = random.choose(&[0, 300, defaults.min_prepared_bytes]);
    SchedulerLimits {
        min_prepared_bytes,
        max_unawaited_bytes: defaults.max_unawaited_bytes * min_prepared_bytes / defaults.min_prepared_bytes,
        min_zstd_bytes: 1000,
        min_compressed_bytes: random.choose(&[0, 200, defaults.min_compressed_bytes]),
        max_inline_json_bytes: random.choose(&[0, 2000, defaults.max_inline_json_bytes]),
        base_class_cost: random.choose(&[64, 512, defaults.base_class_cost]),
        load_bytes_per_key: random.choose(&[1, 50, defaults.load_bytes_per_key]),
        max_load_bytes: random.choose(&[1, defaults.max_load_bytes]),
        min_log_bytes_per_second: random.choose(&[1_000_000, defaults.min_log_bytes_per_second]),
        max_backlog_bytes: if random.draw_bool(0.1) { 20_000 } else { defaults.max_backlog_bytes },
        ..defaults
    }
}

/// Tables hold a few rows, so that compactions have several tasks and steps and outlast several checkpoints.
fn draw_engine_settings(random: &mut Random) -> EngineSettings {
    let table_bytes = random.choose(&[400, 1500, 6000, 1 << 20]);
    let tree = TreeConfig {
        table_bytes,
        block_bytes: random.choose(&[64, 300, 2000]),
        merge_width: random.choose(&[2, 3, 4, 8]),
        max_run_count: random.choose(&[8, 64]),
        step_bytes: table_bytes * random.choose(&[3, 12, 1000]),
        reclaim_interval_ms: random.choose(&[0, 500, 10_000]),
        min_garbage_age_ms: random.choose(&[300, 3000, 120_000]),
        ..TreeConfig::default()
    };
    EngineSettings {
        archive: ArchiveConfig {
            block_bytes: tree.block_bytes as u64,
            object_bytes: 4 * table_bytes,
            group_width: tree.merge_width,
        },
        // A seed logs up to 1 MB. As under a real node's memory limit, that backlog is no more jobs than a tree may have runs.
        jobs: JobConfig {
            flush_bytes: (1 << 20) / tree.max_run_count * 2,
            max_sent_percent: 100,
            ..JobConfig::default()
        },
        tree,
        cache_bytes: random.choose(&[0, 8000, 1 << 20, 1 << 20]),
        is_warming: random.draw_bool(0.7),
        load_page_limit: random.choose(&[2, 16, 4096, 4096, 4096]),
        history_step_bytes: table_bytes as usize,
    }
}

fn draw_client_settings(node_count: usize, random: &mut Random) -> ClientSettings {
    let defaults = ClientLimits::default();
    // A client of a single node keeps sending to it while it is deposed or cut off.
    let is_pinned = random.draw_bool(0.4);
    let settings = ClientSettings {
        reports_clock: true,
        node_indexes: if is_pinned { vec![random.draw_index(node_count)] } else { (0..node_count).collect() },
        discovers_nodes: false,
        limits: ClientLimits {
            max_in_flight_requests: random.choose(&[
                4,
                defaults.max_in_flight_requests,
                defaults.max_in_flight_requests,
            ]),
            max_unfolded_bytes: random.choose(&[200, defaults.max_unfolded_bytes, defaults.max_unfolded_bytes]),
            ..defaults
        },
        timeout: Duration::from_millis(random.choose(&[100, 500, 3000, 10_000])),
        max_interval_ms: random.choose(&[25, 60, 60, 400]),
        ..ClientSettings::new_pinned(0)
    };
    ClientSettings { reports_clock: settings.timeout.subsec_millis() == 0, ..settings }
}
