//! One kind of request fails for good. Writes go on if that is one node's fault, and nobody is deposed otherwise.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::model::{Consistency, KeyRange, MutationKind, Route};
use slotdb_format::store::INBOX_DIRECTORY;
use slotdb_format::wire::NodeRole;
use slotdb_sim::environment::{RequestFailure, RequestFault, StoreFaults};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{
    SEATS, Workload, create_mutation, create_order, create_padded_seat, create_read, create_scan, create_schema,
    create_transaction, create_value,
};

use crate::failover::{SECOND, start_cluster};
use crate::seed_runner::check_seeds;
use crate::zonal::create_policy;

const SEED_COUNT: u64 = 4;
const KILL: NodeFault = NodeFault::Kill { downtime: Duration::from_secs(600), closes_sockets: true };
/// The kinds of request for which an active leader's verdicts can wait.
const LEADER_KINDS: [&str; 5] = ["PUT log", "LIST inbox", "GET inbox", "DELETE inbox", "GET tables"];

/// Three nodes without caches, whose checkpoint has rows. `error_probability` applies to every request.
pub fn start_loaded_cluster(seed: u64, error_probability: f64) -> (Simulation, usize) {
    let mut scenario = Scenario::new_healthy(seed, 3);
    for node in &mut scenario.nodes {
        (node.engine.cache_bytes, node.tuning.layer_age) = (0, SECOND / 2);
    }
    let (mut simulation, _) = start_cluster(scenario);
    let put = MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: None };
    let seats = (0..10).map(|seat| create_mutation(SEATS, (9, seat), put.clone()));
    simulation.run_scripts(0..1, |_| vec![create_transaction(Vec::new(), seats.clone().collect())]).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    simulation.set_store_faults(StoreFaults { error_probability, ..StoreFaults::default() });
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    (simulation, leader_index)
}

pub fn create_deletion() -> Request {
    create_transaction(Vec::new(), vec![create_mutation(SEATS, (9, 0), MutationKind::Delete)])
}

/// Makes the leader need `kind`: a follower without peers writes through the inbox, and a deletion loads a row.
fn use_request_kind(simulation: &mut Simulation, leader_index: usize, kind: &str) {
    let [healthy_index, isolated_index] = [1, 2].map(|offset| (leader_index + offset) % 3);
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    let fault = if kind.ends_with("inbox") { partition } else { KILL };
    simulation.inject_fault(Fault::Node(Target::Node(isolated_index), fault));
    simulation.add_client(ClientSettings::new_pinned(healthy_index), Workload::new_scripted(vec![create_deletion()]));
}

/// Runs for 12 s, and asserts that a write through the inbox or with a stored row then needs under 3 s.
fn assert_kind_served(simulation: &mut Simulation, leader_index: usize, kind: &'static str) {
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::FailRequests(kind)));
    use_request_kind(simulation, leader_index, kind);
    simulation.run_for(12 * SECOND).unwrap();
    let node_index = (leader_index + if kind.ends_with("inbox") { 2 } else { 1 }) % 3;
    let duration = measure_deletion(simulation, node_index, 1);
    assert!(duration < 3 * SECOND, "{kind} took {duration:?}");
    assert_eq!(simulation.get_statistics().epoch_count, 1, "{kind}");
    if kind == "DELETE inbox" {
        // The follower without peers keeps adding objects, and each failed delete is repeated after a second.
        let list_paths = |simulation: &mut Simulation| {
            let objects = simulation.get_bucket_mut().list_objects(INBOX_DIRECTORY, None);
            Vec::from_iter(objects.into_iter().map(|object| object.path))
        };
        let old_paths = list_paths(simulation);
        simulation.run_for(12 * SECOND).unwrap();
        let remaining_path = list_paths(simulation).into_iter().find(|path| old_paths.contains(path));
        assert_eq!(remaining_path, None, "an inbox object is not deleted within 12 s");
    }
}

/// The verdict needs the stored row of `seat`.
fn measure_deletion(simulation: &mut Simulation, node_index: usize, seat: i64) -> Duration {
    let start = simulation.get_time();
    let deletion = create_transaction(Vec::new(), vec![create_mutation(SEATS, (9, seat), MutationKind::Delete)]);
    simulation.run_scripts([node_index], |_| vec![deletion.clone()]).unwrap();
    simulation.get_time() - start
}

#[test]
fn leader_for_which_one_kind_of_request_fails_serves_the_writes_that_need_it() {
    for (kind, seed) in LEADER_KINDS.into_iter().flat_map(|kind| (0..SEED_COUNT).map(move |seed| (kind, seed))) {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, [0.0, 0.1][seed as usize % 2]);
        assert_kind_served(&mut simulation, leader_index, kind);
    }
}

#[test]
fn leader_for_which_one_kind_of_request_fails_serves_writes_while_deletes_fail_for_every_node() {
    for (seed, kind) in (0..).zip(["LIST inbox", "GET inbox", "GET tables"]) {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("DELETE inbox")));
        simulation.run_scripts([leader_index], |_| vec![create_order(1, 0, Route::Direct)]).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        assert_kind_served(&mut simulation, leader_index, kind);
    }
}

/// No write needs a stored row, but only a new checkpoint releases the leader's memory.
#[test]
fn leader_that_cannot_read_checkpoints_itself_releases_its_memory() {
    const LIMIT_BYTES: u64 = 1 << 20;
    for kind in ["GET floor", "GET checkpoints"] {
        let mut scenario = Scenario::new_healthy(1, 2);
        for node in &mut scenario.nodes {
            (node.tuning.layer_age, node.tuning.max_memory_state_bytes) = (SECOND / 5, LIMIT_BYTES as usize);
        }
        let (mut simulation, leader_index) = start_cluster(scenario);
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::FailRequests(kind)));
        for _ in 0..60 {
            simulation.run_scripts([1 - leader_index], |_| vec![create_padded_seat(20_000)]).unwrap();
            simulation.run_for(SECOND).unwrap();
        }
        let status = simulation.get_node_status(leader_index).unwrap();
        assert!(status.memory_state_bytes < LIMIT_BYTES / 4, "{kind}: {status:?}");
    }
}

/// The candidate's last PUTs were slow, and it stores nothing that could lower its estimate.
#[test]
fn candidate_whose_reads_fail_after_a_slow_period_takes_over_among_sporadic_errors() {
    let measure_write = |seed| {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.set_put_latency(1000);
        simulation.inject_fault(Fault::Node(Target::Leaders, KILL));
        simulation.run_for(Duration::from_millis(10)).unwrap();
        let candidate_index = simulation.list_nodes(NodeRole::Candidate)[0];
        simulation.inject_fault(Fault::Node(Target::Node(candidate_index), NodeFault::FailRequests("GET")));
        simulation.run_for(SECOND).unwrap();
        simulation.set_put_latency(80);
        simulation.set_store_faults(StoreFaults { transient_error_probability: 0.1, ..StoreFaults::default() });
        simulation.measure_write(3 - leader_index - candidate_index).unwrap()
    };
    check_seeds(0..10, measure_write, |duration| *duration < 9 * SECOND);
}

#[test]
fn leader_that_cannot_read_the_floor_loads_rows_after_a_collection() {
    assert_row_loaded_after_collection("GET floor");
}

#[test]
fn leader_that_cannot_read_checkpoints_loads_rows_after_a_collection() {
    assert_row_loaded_after_collection("GET checkpoints");
}

/// The leader's GETs of tables work, but those of its old checkpoint have been collected.
fn assert_row_loaded_after_collection(failing_kind: &'static str) {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::new_healthy(seed, 3);
        for node in &mut scenario.nodes {
            (node.engine.cache_bytes, node.tuning.layer_age) = (0, SECOND / 5);
            (node.engine.tree.merge_width, node.engine.tree.min_garbage_age_ms) = (2, 300);
            (node.retention.default_ms, node.retention.recent_ms) = (0, 200);
        }
        let (mut simulation, leader_index) = start_cluster(scenario);
        simulation.run_scripts(0..1, |_| vec![create_order(1, 0, Route::Log)]).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::FailRequests(failing_kind)));
        simulation.run_for(20 * SECOND).unwrap();
        // Its verdict needs the stored row.
        simulation.run_scripts([(leader_index + 1) % 3], |_| vec![create_order(1, 1, Route::Log)]).unwrap();
    }
}

/// Loads fail too, but no table is missing.
#[test]
fn checkpoint_that_no_node_can_read_deposes_nobody() {
    let (mut simulation, leader_index) = start_loaded_cluster(0, 0.0);
    for kind in ["GET checkpoints", "GET stored tables"] {
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests(kind)));
    }
    use_request_kind(&mut simulation, leader_index, "GET tables");
    simulation.run_for(40 * SECOND).unwrap();
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.run_for(5 * SECOND).unwrap();
    assert_eq!(simulation.get_statistics().epoch_count, 1);
}

#[test]
fn leader_that_can_read_only_absent_tables_loads_rows_within_a_second() {
    let measure_load = |seed| {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        let fault = NodeFault::DelayRequests { kind: "GET stored tables", delay: 600 * SECOND, percentage: 100 };
        simulation.inject_fault(Fault::Node(Target::Leaders, fault));
        measure_deletion(&mut simulation, leader_index, 0)
    };
    check_seeds(0..10, measure_load, |duration| *duration < SECOND);
}

#[test]
fn kind_of_request_that_fails_for_every_node_deposes_nobody() {
    let errors = LEADER_KINDS.into_iter().chain(["GET log"]).map(|kind| (kind, RequestFailure::Error));
    for (seed, (kind, failure)) in (0..).zip(errors.chain([("PUT log", RequestFailure::Rejection)])) {
        for probability in [0.5, 1.0] {
            let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
            simulation.set_request_fault(Some(RequestFault { kind: Some(kind.to_owned()), failure, probability }));
            use_request_kind(&mut simulation, leader_index, kind);
            simulation.run_for(10 * SECOND).unwrap();
            simulation.set_request_fault(None);
            simulation.run_for(3 * SECOND).unwrap();
            let result = (simulation.list_nodes(NodeRole::Leader), simulation.get_statistics().epoch_count);
            assert_eq!(result, (vec![leader_index], 1), "{failure:?} for {probability} of {kind}");
        }
    }
}

#[test]
fn gets_of_tables_that_mostly_fail_for_every_node_depose_nobody() {
    for seed in 0..20 {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        let fault =
            RequestFault { kind: Some("GET tables".to_owned()), failure: RequestFailure::Error, probability: 0.8 };
        simulation.set_request_fault(Some(fault));
        for _ in 0..60 {
            let deletion = create_transaction(Vec::new(), vec![create_mutation(SEATS, (9, 0), MutationKind::Delete)]);
            simulation.add_client(ClientSettings::new_pinned(leader_index), Workload::new_scripted(vec![deletion]));
            simulation.run_for(2 * SECOND).unwrap();
        }
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
    }
}

fn delay_table_gets(simulation: &mut Simulation, target: Target, delay_ms: u64, percentage: u8) {
    let delay = Duration::from_millis(delay_ms);
    simulation.inject_fault(Fault::Node(target, NodeFault::DelayRequests { kind: "GET tables", delay, percentage }));
}

/// Runs for `duration_ms`, during which a new client of the node reads a stored row each half second.
fn run_with_slow_load(simulation: &mut Simulation, node_index: usize, duration_ms: u64) {
    for _ in 0..duration_ms.div_ceil(500) {
        let read = create_read(create_scan(SEATS, None, KeyRange::prefix(9)), Consistency::Local);
        simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_single(read));
        simulation.run_for(SECOND / 2).unwrap();
    }
}

#[test]
fn leader_without_the_tables_loads_rows_soon_after_its_followers_regain_them() {
    for (seed, offset_ms) in (0..).zip((0..5000).step_by(500)) {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        delay_table_gets(&mut simulation, Target::AllNodes, 600_000, 100);
        run_with_slow_load(&mut simulation, leader_index, 5000 + offset_ms);
        delay_table_gets(&mut simulation, Target::Followers, 0, 0);
        let duration = measure_deletion(&mut simulation, leader_index, 0);
        assert!(duration < 5 * SECOND, "{duration:?} at an offset of {offset_ms} ms");
    }
}

#[test]
fn leader_whose_gets_of_tables_become_slow_in_steps_loads_rows_faster_than_they_take() {
    for seed in 0..SEED_COUNT {
        for delays_ms in [&[1700, 3200, 6000][..], &[1500, 2800], &[2500]] {
            let (mut simulation, leader_index) = start_loaded_cluster(seed, [0.0, 0.1][seed as usize % 2]);
            for delay_ms in delays_ms {
                delay_table_gets(&mut simulation, Target::Node(leader_index), *delay_ms, 100);
                run_with_slow_load(&mut simulation, leader_index, 10_000);
            }
            let duration = measure_deletion(&mut simulation, leader_index, 0);
            assert!(duration < SECOND * 3 / 2, "{duration:?} after {delays_ms:?}, seed {seed}");
            assert!(simulation.get_route_counts().won_repeat_count > 0, "{delays_ms:?}, seed {seed}");
        }
    }
}

#[test]
fn gets_of_tables_that_are_slow_for_every_node_depose_nobody() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        let steps_ms = (0..22).map(|step| 1500 + 50 * step);
        for delay_ms in steps_ms.clone().chain([6000]).chain(steps_ms.rev()).chain([6000, 1000, 6000, 0]) {
            delay_table_gets(&mut simulation, Target::AllNodes, delay_ms, 100);
            run_with_slow_load(&mut simulation, leader_index, 10_000);
            assert_eq!(simulation.get_statistics().epoch_count, 1, "{delay_ms} ms, seed {seed}");
        }
    }
}

#[test]
fn gets_of_tables_that_are_mostly_slow_for_every_node_depose_nobody() {
    let count_epochs = |seed| {
        [(3000, 50), (3000, 80), (3000, 95), (30_000, 80), (30_000, 95)].map(|(delay_ms, percentage)| {
            let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
            delay_table_gets(&mut simulation, Target::AllNodes, delay_ms, percentage);
            run_with_slow_load(&mut simulation, leader_index, 120_000);
            simulation.get_statistics().epoch_count
        })
    };
    check_seeds(0..10, count_epochs, |epoch_counts| *epoch_counts == [1; 5]);
}

#[test]
fn leader_without_the_tables_loads_rows_among_sporadic_stalls() {
    let measure_load = |seed| {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        delay_table_gets(&mut simulation, Target::AllNodes, 30_000, 20);
        delay_table_gets(&mut simulation, Target::Node(leader_index), 30_000, 100);
        (measure_deletion(&mut simulation, leader_index, 0), simulation.get_statistics().epoch_count)
    };
    check_seeds(0..10, measure_load, |(duration, epoch_count)| *duration < 9 * SECOND && *epoch_count == 1);
}

#[test]
fn pauses_of_a_follower_depose_nobody_while_gets_of_tables_are_slow_for_every_node() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        delay_table_gets(&mut simulation, Target::AllNodes, 3000, 100);
        for _ in 0..5 {
            simulation.inject_fault(Fault::Node(Target::Node((leader_index + 1) % 3), NodeFault::Pause(SECOND / 4)));
            run_with_slow_load(&mut simulation, leader_index, 20_000);
        }
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
    }
}

#[test]
fn leader_with_slow_gets_of_tables_hands_over_while_all_puts_are_slow() {
    let (mut simulation, leader_index) = start_loaded_cluster(0, 0.0);
    for delay_ms in (50..=600).step_by(50) {
        let fault =
            NodeFault::DelayRequests { kind: "PUT log", delay: Duration::from_millis(delay_ms), percentage: 100 };
        simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        let deletion = create_transaction(Vec::new(), vec![create_mutation(SEATS, (9, 0), MutationKind::Delete)]);
        simulation.run_scripts(0..1, |_| vec![deletion.clone(); 20]).unwrap();
    }
    assert_eq!(simulation.get_statistics().epoch_count, 1);
    delay_table_gets(&mut simulation, Target::Node(leader_index), 6000, 100);
    run_with_slow_load(&mut simulation, leader_index, 60_000);
    assert_eq!(simulation.get_statistics().epoch_count, 2, "the leader is kept");
}

#[test]
fn leader_whose_gets_of_tables_mostly_stall_loads_rows() {
    for seed in 0..10 {
        let (mut simulation, leader_index) = start_loaded_cluster(seed, 0.0);
        delay_table_gets(&mut simulation, Target::Node(leader_index), 30_000, 80);
        let duration = (0..10).map(|seat| measure_deletion(&mut simulation, leader_index, seat)).max();
        assert!(duration < Some(SECOND), "seed {seed} took {duration:?}");
    }
}

#[test]
fn leader_that_loses_the_store_commits_among_sporadic_errors() {
    for seed in 0..10 {
        let (mut simulation, _) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.set_store_faults(StoreFaults { error_probability: 0.2, ..StoreFaults::default() });
        simulation.run_for(3 * SECOND).unwrap();
        assert_eq!(simulation.get_statistics().epoch_count, 1, "seed {seed}");
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::DisconnectStore));
        let duration = simulation.measure_write((leader_index + 1) % 3).unwrap();
        assert!(duration < 4 * SECOND, "seed {seed} took {duration:?}");
    }
}

#[test]
fn candidate_whose_reads_fail_takes_over_within_three_seconds() {
    for seed in 0..SEED_COUNT {
        let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(seed, 3));
        simulation.inject_fault(Fault::Node(Target::Leaders, KILL));
        while simulation.list_nodes(NodeRole::Candidate).is_empty() {
            simulation.run_for(Duration::from_millis(1)).unwrap();
        }
        let candidate_index = simulation.list_nodes(NodeRole::Candidate)[0];
        let healthy_index = 3 - leader_index - candidate_index;
        simulation.inject_fault(Fault::Node(Target::Node(candidate_index), NodeFault::FailRequests("GET")));
        for order_id in 0..30 {
            let workload = Workload::new_scripted(vec![create_order(order_id, 0, Route::Log)]);
            simulation.add_client(ClientSettings::new_pinned(healthy_index), workload);
            simulation.run_for(SECOND / 10).unwrap();
        }
        assert_eq!(simulation.list_nodes(NodeRole::Leader), [candidate_index], "seed {seed}");
        assert!(simulation.measure_write(healthy_index).unwrap() < SECOND / 2, "seed {seed}");
    }
}

/// An epoch without a write has no latency sample, so its leader waits longest for its buckets.
#[test]
fn standby_leaves_the_leader_to_fall_back_from_zonal_buckets_that_fail_for_both() {
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3).with_zonal_policy(create_policy(3)));
        simulation.run_for(3 * SECOND).unwrap();
        let leader_indexes = simulation.list_nodes(NodeRole::Leader);
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::FailRequests("PUT zon")));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        assert_eq!(simulation.list_nodes(NodeRole::Leader), leader_indexes, "seed {seed}");
    }
}
