//! Flush and merge jobs while their workers are killed, paused and cut off.

use std::time::Duration;

use slotdb_checkpoint::JobConfig;
use slotdb_client::Request;
use slotdb_format::model::MutationKind;
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{
    ORDERS, create_mutation, create_padded_seat, create_schema, create_transaction, create_value,
};

use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;
use crate::seed_runner::check_seeds;

const NODE_COUNT: usize = 5;

/// Every layer is a range of its own, and a layer is sealed more often than a checkpoint is written.
fn create_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new_healthy(seed, NODE_COUNT);
    for node in &mut scenario.nodes {
        node.tuning.layer_age = Duration::from_millis(100);
        node.retention.default_ms = 1000;
        node.engine.jobs = JobConfig { flush_bytes: 1, max_sent_percent: 100, ..JobConfig::default() };
        (node.engine.tree.table_bytes, node.engine.tree.block_bytes) = (1500, 300);
    }
    let create_client = |index| ClientSettings { max_interval_ms: 60, ..ClientSettings::new_pinned(index) };
    scenario.clients = (0..3).map(create_client).collect();
    Scenario { duration: 6 * SECOND, ..scenario }
}

/// `faults` hit one node after another, so they find each role: leader, checkpointer and worker.
fn run_with_faults(seed: u64, faults: &[NodeFault]) -> CheckResult<RunReport> {
    let mut scenario = create_scenario(seed);
    for index in 0..NODE_COUNT {
        let (time, target) = (SECOND + 2 * SECOND * index as u32, Target::Node((index + seed as usize) % NODE_COUNT));
        scenario.faults.extend(faults.iter().map(|fault| (time, Fault::Node(target, *fault))));
        scenario
            .faults
            .extend([Fault::HealNetwork, Fault::ReconnectStore].map(|repair| (time + SECOND * 19 / 10, repair)));
    }
    run_scenario(Scenario { duration: 12 * SECOND, ..scenario })
}

fn assert_jobs_are_repeated(faults: &[NodeFault]) {
    let run_seed = |seed| run_with_faults(seed, faults).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let count_repeats = |seed| run_seed(seed).statistics.repeated_job_count;
    // Jobs are short, so five seeds may hit none.
    let has_repeat = (0..5).map(count_repeats).sum::<u64>() > 0 || (5..30).any(|seed| count_repeats(seed) > 0);
    assert!(has_repeat, "{faults:?} have hit no job");
}

#[test]
fn healthy_workers_flush_and_merge() {
    let statistics = run_scenario(create_scenario(0)).unwrap().statistics;
    assert!(statistics.flush_job_count > 10 && statistics.merge_job_count > 3, "{statistics:?}");
    assert!(statistics.sent_job_count > 10, "{statistics:?}");
}

#[test]
fn the_jobs_of_a_killed_worker_are_repeated() {
    for closes_sockets in [true, false] {
        assert_jobs_are_repeated(&[NodeFault::Kill { downtime: SECOND * 3 / 2, closes_sockets }]);
    }
}

#[test]
fn the_jobs_of_a_paused_worker_are_repeated() {
    assert_jobs_are_repeated(&[NodeFault::Pause(SECOND * 3 / 2)]);
}

#[test]
fn the_jobs_of_a_worker_that_is_cut_off_are_repeated() {
    let partition = NodeFault::Partition { blocks_incoming: false, blocks_outgoing: true, includes_clients: false };
    assert_jobs_are_repeated(&[partition]);
    assert_jobs_are_repeated(&[NodeFault::DisconnectStore, NodeFault::FailForwarding]);
}

/// A third of the archive's PUTs are slow, so jobs finish out of order and a checkpoint includes several.
fn run_uneven_workers(seed: u64) -> CheckResult<RunReport> {
    assert!(seed < 20, "the search for a planted bug ends after 20 seeds");
    let fault = NodeFault::DelayRequests { kind: "PUT archive", delay: SECOND / 2, percentage: 33 };
    run_scenario(Scenario { faults: vec![(SECOND, Fault::Node(Target::AllNodes, fault))], ..create_scenario(seed) })
}

#[test]
fn a_job_that_drops_removals_is_caught() {
    assert_caught(PlantedBug::FlushJobDropsRemovals, run_uneven_workers, Property::SnapshotRead);
}

#[test]
fn runs_in_the_wrong_order_are_caught() {
    assert_caught(PlantedBug::StackFlushedRunsInReverse, run_uneven_workers, Property::SnapshotRead);
}

#[test]
fn a_checkpoint_with_a_gap_is_caught() {
    assert_caught(PlantedBug::PublishAfterFlushGap, run_uneven_workers, Property::Durability);
}

#[test]
fn collecting_the_output_of_a_running_job_is_caught() {
    assert_caught(PlantedBug::CollectFlushJobOutput, run_uneven_workers, Property::NoCrash);
}

/// For each follower in turn, its table PUTs take a minute, and no peer repeats them. Returns for how many the checkpoints fall 12 s behind.
fn count_followers_that_stall_checkpoints() -> usize {
    let stalls_checkpoints = |follower_index: &usize| {
        let mut simulation = Simulation::new(create_scenario(0));
        simulation.run_for(3 * SECOND).unwrap();
        let node_index = simulation.list_nodes(NodeRole::Follower)[*follower_index];
        let fault = NodeFault::DelayRequests { kind: "PUT tables", delay: 60 * SECOND, percentage: 100 };
        for fault in [fault, NodeFault::FailForwarding] {
            simulation.inject_fault(Fault::Node(Target::Node(node_index), fault));
        }
        simulation.run_for(3 * SECOND).unwrap();
        let position = simulation.get_oracle().get_position();
        simulation.run_for(12 * SECOND).unwrap();
        simulation.get_oracle().get_checkpoint_position() < position
    };
    (0..NODE_COUNT - 1).filter(stalls_checkpoints).count()
}

#[test]
fn a_slow_worker_does_not_stall_checkpoints() {
    assert!(count_followers_that_stall_checkpoints() <= 1, "only the checkpointer itself may stall them");
    set_planted_bug(Some(PlantedBug::NeverRepeatJob));
    let stalling_count = count_followers_that_stall_checkpoints();
    set_planted_bug(None);
    assert!(stalling_count > 1, "no worker's fault has hit a job");
}

#[test]
fn the_jobs_of_a_former_checkpointer_are_cancelled() {
    // One of these followers has the duty, and loses it with its link to the leader.
    for follower_index in 0..NODE_COUNT - 1 {
        let mut simulation = Simulation::new(create_scenario(0));
        simulation.run_for(3 * SECOND).unwrap();
        let fault = NodeFault::DelayRequests { kind: "PUT archive", delay: 60 * SECOND, percentage: 100 };
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        simulation.run_for(SECOND).unwrap();
        let node_index = simulation.list_nodes(NodeRole::Follower)[follower_index];
        simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::ResetConnections));
        simulation.run_for(3 * SECOND).unwrap();
        let job_counts = Vec::from_iter((0..NODE_COUNT).map(|index| simulation.count_running_jobs(index)));
        assert_eq!(job_counts.iter().max(), Some(&2), "a checkpointer gives a node two flushes: {job_counts:?}");
    }
}

/// Each row fills a table, and the rows of all numbers interleave, so a compaction takes several steps.
fn create_large_orders(number: i64) -> Vec<Request> {
    let value = create_value([("cart", 0.0), ("paid", 0.0), (&"p".repeat(1500), 0.0)]);
    let put = MutationKind::Put { value, ttl_ms: None };
    let mutations = (1..=3).map(|part| create_mutation(ORDERS, part * 100_000 + number, put.clone()));
    vec![create_transaction(Vec::new(), mutations.collect())]
}

/// No checkpoint is stored for 4 s, so about 40 jobs wait, and the tree has room for 8. No write follows them.
fn measure_backlog_of_jobs(seed: u64) -> Duration {
    let mut scenario = Scenario { put_latency_ms: 8, clients: Vec::new(), ..create_scenario(seed) };
    for node in &mut scenario.nodes {
        let tree = &mut node.engine.tree;
        (tree.max_run_count, tree.merge_width, tree.step_bytes) = (8, 2, 3 * tree.table_bytes);
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT checkpoints")));
    for number in 0..40 {
        simulation.run_scripts(0..1, |_| create_large_orders(number)).unwrap();
        simulation.run_for(SECOND / 10).unwrap();
    }
    simulation.inject_fault(Fault::ReconnectStore);
    let (started_at, position) = (simulation.get_time(), simulation.get_oracle().get_position());
    while simulation.get_oracle().get_checkpoint_position() < position {
        simulation.run_for(SECOND / 10).unwrap();
    }
    simulation.get_time() - started_at
}

#[test]
fn checkpoints_follow_each_other_while_finished_jobs_wait() {
    check_seeds(0..8, measure_backlog_of_jobs, |duration| *duration < 5 * SECOND);
}

/// All nodes restart on a log that is many times their limit, as the nodes of a promoted mirror can.
#[test]
fn replay_of_a_long_log_waits_for_checkpoints() {
    const LIMIT_BYTES: usize = 200_000;
    let measure_peak = |seed| {
        let node_count = 1 + seed as usize % 3;
        let mut scenario = Scenario::new_healthy(seed, node_count);
        for tuning in scenario.nodes.iter_mut().map(|node| &mut node.tuning) {
            (tuning.max_replayed_state_bytes, tuning.layer_bytes) = (LIMIT_BYTES, LIMIT_BYTES / 20);
            (tuning.apply_step_bytes, tuning.segment_policy) = (LIMIT_BYTES / 20, None);
        }
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT tables")));
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        simulation.run_scripts([leader_index], |_| vec![create_padded_seat(10_000); 200]).unwrap();
        let measure_memory = |simulation: &Simulation| {
            let statuses = (0..node_count).filter_map(|index| simulation.get_node_status(index));
            statuses.map(|status| status.memory_state_bytes as usize).max().unwrap_or(0)
        };
        assert!(measure_memory(&simulation) > 8 * LIMIT_BYTES);
        let kill = NodeFault::Kill { downtime: SECOND, closes_sockets: true };
        simulation.inject_fault(Fault::Node(Target::AllNodes, kill));
        simulation.inject_fault(Fault::ReconnectStore);
        let peak_bytes = (0..3000).fold(0, |peak_bytes, _| {
            simulation.run_for(SECOND / 100).unwrap();
            measure_memory(&simulation).max(peak_bytes)
        });
        simulation.run_to_end().unwrap();
        peak_bytes
    };
    check_seeds(0..6, measure_peak, |peak_bytes| *peak_bytes < 3 * LIMIT_BYTES);
}
