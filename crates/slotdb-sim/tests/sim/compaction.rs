//! An idle cluster finishes its compactions, deletes its garbage and then stops writing.

use std::time::Duration;

use slotdb_checkpoint::{CheckpointRecord, TABLE_DIRECTORY, get_checkpoint_path};
use slotdb_format::log::Floor;
use slotdb_format::model::MutationKind;
use slotdb_format::store::{LOG_DIRECTORY, ObjectName};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use slotdb_sim::workload::{SEATS, create_mutation, create_schema, create_transaction, create_value};

const MINUTE: Duration = Duration::from_secs(60);

fn write_seats(simulation: &mut Simulation, kind: MutationKind) {
    let create_write = |row: i64| create_transaction(Vec::new(), vec![create_mutation(SEATS, (row, 0), kind.clone())]);
    simulation.run_scripts(0..1, |_| (0..50).map(create_write).collect()).unwrap();
    simulation.run_for(Duration::from_secs(6)).unwrap();
}

fn read_newest_record(simulation: &mut Simulation) -> CheckpointRecord {
    let bucket = simulation.get_bucket_mut();
    let number = Floor::decode(bucket.get_bytes(&ObjectName::Floor.to_string()).unwrap()).unwrap().checkpoint_number;
    CheckpointRecord::decode(number, bucket.get_bytes(&get_checkpoint_path(number)).unwrap()).unwrap()
}

#[test]
fn deleted_rows_leave_the_bucket_of_an_idle_cluster() {
    for (node_count, is_restarted) in [(1, false), (3, false), (3, true)] {
        let mut simulation = Simulation::new(Scenario::new_healthy(1, node_count));
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        write_seats(
            &mut simulation,
            MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: None },
        );
        write_seats(&mut simulation, MutationKind::Delete);
        let loaded_tables = read_newest_record(&mut simulation).engine.tables;
        if is_restarted {
            let fault = NodeFault::Kill { downtime: MINUTE, closes_sockets: true };
            simulation.inject_fault(Fault::Node(Target::AllNodes, fault));
        }
        simulation.run_for(5 * MINUTE).unwrap();

        let record = read_newest_record(&mut simulation);
        let runs = record.decode_manifest().unwrap().runs;
        let [(name, info)] = &runs.concat()[..] else { panic!("expected one table: {runs:?}") };
        assert!(!loaded_tables.contains(name) && info.entry_count < 20 && info.removal_count == 0, "{info:?}");
        let bucket = simulation.get_bucket_mut();
        assert_eq!(bucket.list_objects(TABLE_DIRECTORY, None).len(), 1);

        let slots = bucket.list_objects(LOG_DIRECTORY, None);
        simulation.run_for(5 * MINUTE).unwrap();
        assert_eq!(read_newest_record(&mut simulation), record);
        assert_eq!(simulation.get_bucket_mut().list_objects(LOG_DIRECTORY, None), slots);
        simulation.run_to_end().unwrap();
    }
}
