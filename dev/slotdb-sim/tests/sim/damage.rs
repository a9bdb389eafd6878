//! A node that needs a damaged, truncated or missing slot stops and names it. The oracle fails the
//! run in another way if the node serves a read or takes a write first.

use std::time::Duration;

use bytes::Bytes;
use slotdb_format::log::Slot;
use slotdb_format::model::Route;
use slotdb_format::store::{LOG_DIRECTORY, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_sim::environment::Command;
use slotdb_sim::oracle::{Property, parse_slot_number};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{create_order, create_schema, list_full_scans};

/// A log of two epochs without a checkpoint. The node has just been killed and restarts shortly.
fn create_log(window: u32) -> Simulation {
    let mut scenario = Scenario::new_healthy(1, 1);
    scenario.nodes[0].tuning.slot_policy.window = window;
    scenario.nodes[0].tuning.layer_age = Duration::from_secs(3600);
    let mut simulation = Simulation::new(scenario);
    for script in [create_schema(), (0..5).map(|order_id| create_order(order_id, 0, Route::Log)).collect()] {
        simulation.run_scripts(0..1, |_| script.clone()).unwrap();
        kill_node(&mut simulation);
    }
    simulation
}

fn kill_node(simulation: &mut Simulation) {
    let kill = NodeFault::Kill { downtime: Duration::from_millis(100), closes_sockets: true };
    simulation.inject_fault(Fault::Node(Target::AllNodes, kill));
}

/// Damages each claim and data slot in turn, except the last `skipped_count`. `damage` returns the new content.
fn assert_reported_by_name(damage: impl Fn(&Bytes) -> Option<Bytes>, skipped_count: usize, expected_cause: &str) {
    for window in [1, 4] {
        let mut original = create_log(window);
        let bucket = original.get_bucket_mut();
        let mut paths: Vec<String> =
            bucket.list_objects(LOG_DIRECTORY, None).into_iter().map(|object| object.path).collect();
        paths.retain(|path| {
            Slot::decode(parse_slot_number(path).unwrap(), bucket.get_bytes(path).unwrap()) != Ok(Slot::Fence)
        });
        assert!(paths.len() > 10, "the log has only {paths:?}");
        for path in &paths[..paths.len() - skipped_count] {
            let command = match damage(bucket.get_bytes(path).unwrap()) {
                Some(bytes) => Command::Put { path: path.clone(), bytes, condition: PutCondition::Overwrite },
                None => Command::Delete { paths: vec![path.clone()] },
            };
            let mut simulation = create_log(window);
            simulation.get_bucket_mut().apply_command(command, Timestamp(0));
            let violation = simulation.run_scripts(0..1, |_| list_full_scans()[..1].to_vec()).expect_err(path);
            let is_named = violation.message.contains(&format!("stopped: object {path} {expected_cause}"));
            assert!(violation.property == Property::NoCrash && is_named, "window {window}, {path}: {violation}");
        }
    }
}

#[test]
fn damaged_slot_is_reported_by_name() {
    let flip_last_byte = |bytes: &Bytes| Some([&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat().into());
    assert_reported_by_name(flip_last_byte, 0, "cannot be read: the checksum does not match");
}

#[test]
fn truncated_slot_is_reported_by_name() {
    assert_reported_by_name(|bytes| Some(bytes.slice(..bytes.len() - 1)), 0, "cannot be read: the data is truncated");
}

/// Nothing records that the last slot was written, so its loss cannot be detected.
#[test]
fn missing_slot_is_reported_by_name() {
    assert_reported_by_name(|_| None, 1, "is missing");
}

/// The lease shows how far the log reached when it was last renewed.
#[test]
fn missing_end_of_the_log_is_reported_by_name() {
    for (window, first_index) in [(1, 0), (1, 5), (4, 0), (4, 5)] {
        let mut simulation = create_log(window);
        simulation.run_for(Duration::from_secs(5)).unwrap();
        kill_node(&mut simulation);
        let bucket = simulation.get_bucket_mut();
        let objects = bucket.list_objects(LOG_DIRECTORY, None).into_iter().skip(first_index);
        let paths: Vec<String> = objects.map(|object| object.path).collect();
        let expected = format!("stopped: object {} is missing", paths[0]);
        bucket.apply_command(Command::Delete { paths }, Timestamp(0));
        let violation = simulation.run_scripts(0..1, |_| list_full_scans()[..1].to_vec()).expect_err(&expected);
        assert!(violation.message.contains(&expected), "window {window}: {violation}");
    }
}
