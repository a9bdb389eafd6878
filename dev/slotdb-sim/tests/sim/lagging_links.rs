//! A link between the leader and a follower keeps delivering messages, each later than the previous one.

use std::time::Duration;

use slotdb_format::model::{Consistency, KeyRange, Operation, Route};
use slotdb_sim::environment::Host;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{ORDERS, Workload, create_order, create_read, create_scan, create_write};

use crate::failover::{SECOND, start_cluster};

const STEP: Duration = Duration::from_millis(10);

/// The delay of the packets from one node to another grows by a second in each second.
struct SlowPath {
    sender_index: usize,
    receiver_index: usize,
    delay: Duration,
}

impl SlowPath {
    fn new(sender_index: usize, receiver_index: usize) -> Self {
        Self { sender_index, receiver_index, delay: Duration::ZERO }
    }

    fn run_for(&mut self, simulation: &mut Simulation, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.delay += STEP;
            let fault = NodeFault::DelayPathTo(self.receiver_index, self.delay);
            simulation.inject_fault(Fault::Node(Target::Node(self.sender_index), fault));
            simulation.run_for(STEP).unwrap();
        }
    }
}

/// The client writes for longer than any test runs.
fn add_writer(simulation: &mut Simulation, node_indexes: &[usize], client_number: i64) {
    let orders = (0..3000).map(|number| create_order(100_000 * client_number + number, 0, Route::Log));
    let settings = ClientSettings { node_indexes: node_indexes.to_vec(), ..ClientSettings::new_pinned(0) };
    simulation.add_client(settings, Workload::new_scripted(orders.collect()));
}

#[test]
fn clients_leave_a_follower_whose_link_lags_in_either_direction() {
    for (node_count, offset) in [(2, 1), (3, 1), (3, 2)] {
        for is_from_leader in [true, false] {
            let case = format!("{node_count} nodes, offset {offset}, is_from_leader: {is_from_leader}");
            let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, node_count));
            let slow_index = (leader_index + offset) % node_count;
            // The leader gathers at most 64 clients.
            (1..=90).for_each(|number| add_writer(&mut simulation, &[slow_index, leader_index], number));
            let count_clients = |simulation: &Simulation| {
                // The clients before these are those of `start_cluster`.
                let hosts = (1..=90).map(|number| simulation.get_client_node(node_count + number));
                hosts.filter(|host| *host == Some(Host::Node(slow_index))).count()
            };
            simulation.run_for(SECOND).unwrap();
            assert!(count_clients(&simulation) > 0, "{case}");
            let mut path = match is_from_leader {
                true => SlowPath::new(leader_index, slow_index),
                false => SlowPath::new(slow_index, leader_index),
            };
            path.run_for(&mut simulation, 8 * SECOND);
            let statistics = simulation.get_statistics();
            assert_eq!(count_clients(&simulation), 0, "{case}");
            assert_eq!((statistics.epoch_count, statistics.unknown_outcome_count), (1, 0), "{case}");
        }
    }
}

#[test]
fn follower_with_a_lagging_stream_reads_its_verdicts_from_the_bucket() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 3));
    let slow_index = (leader_index + 1) % 3;
    add_writer(&mut simulation, &[slow_index], 1);
    SlowPath::new(leader_index, slow_index).run_for(&mut simulation, 50 * SECOND);
    let statistics = simulation.get_statistics();
    assert_eq!((statistics.epoch_count, statistics.unknown_outcome_count), (1, 0));
}

#[test]
fn follower_whose_forwards_lag_writes_through_the_inbox() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 3));
    let slow_index = (leader_index + 1) % 3;
    add_writer(&mut simulation, &[slow_index], 1);
    SlowPath::new(slow_index, leader_index).run_for(&mut simulation, 50 * SECOND);
    let statistics = simulation.get_statistics();
    assert_eq!((statistics.epoch_count, statistics.unknown_outcome_count), (1, 0));
}

#[test]
fn index_is_built_while_the_only_follower_lags() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 2));
    // The writer that `start_cluster` has added to the follower finishes.
    simulation.run_for(90 * SECOND).unwrap();
    add_writer(&mut simulation, &[leader_index], 1);
    let mut path = SlowPath::new(leader_index, 1 - leader_index);
    path.run_for(&mut simulation, 3 * SECOND);
    let (name, paths) = ("by_customer", vec!["customer".to_owned()]);
    let script = vec![
        create_write(Operation::CreateIndex { table: ORDERS.into(), name: name.into(), paths, is_unique: false }),
        create_read(create_scan(ORDERS, Some(name), KeyRange::all()), Consistency::Strong),
    ];
    let read_count = simulation.get_statistics().read_count;
    simulation.add_client(ClientSettings::new_pinned(leader_index), Workload::new_scripted(script));
    path.run_for(&mut simulation, 5 * SECOND);
    assert!(simulation.get_statistics().read_count > read_count, "no scan of the index has succeeded");
}

#[test]
fn checkpoint_duty_leaves_a_follower_that_lags() {
    let (mut simulation, leader_index) = start_cluster(Scenario::new_healthy(1, 2));
    // The writer that `start_cluster` has added to the follower finishes.
    simulation.run_for(90 * SECOND).unwrap();
    add_writer(&mut simulation, &[leader_index], 1);
    let mut path = SlowPath::new(leader_index, 1 - leader_index);
    path.run_for(&mut simulation, 180 * SECOND);
    let position = simulation.get_node_status(leader_index).unwrap().position;
    path.run_for(&mut simulation, 40 * SECOND);
    let checkpoint_position = simulation.get_node_status(leader_index).unwrap().checkpoint_position;
    assert!(checkpoint_position >= position, "the checkpoint is at {checkpoint_position}, before {position}");
}
