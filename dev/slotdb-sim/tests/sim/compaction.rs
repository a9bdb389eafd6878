//! An idle cluster finishes its compactions, deletes its garbage and then only repeats the collection.

use std::time::Duration;

use slotdb_checkpoint::{CheckpointRecord, TABLE_DIRECTORY, TableName, get_checkpoint_path};
use slotdb_format::ids::{CheckpointNumber, SlotNumber};
use slotdb_format::log::{FENCE_OBJECT, Floor};
use slotdb_format::model::MutationKind;
use slotdb_format::store::{LOG_DIRECTORY, ObjectName, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_sim::environment::{Bucket, Command, CommandResult};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target, run_scenario};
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

fn find_deleted_slot(bucket: &Bucket) -> SlotNumber {
    (0..).map(SlotNumber).find(|number| bucket.get_bytes(&ObjectName::Slot(*number).to_string()).is_none()).unwrap()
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

        let slot_count = bucket.list_objects(LOG_DIRECTORY, None).len();
        // The PUTs of a stale process may land after the last collection that had known garbage.
        let stray_paths = [
            TableName { generation: CheckpointNumber(1), id: 1 }.to_string(),
            ObjectName::Slot(find_deleted_slot(bucket)).to_string(),
        ];
        for path in stray_paths.clone() {
            let put = Command::Put { path, bytes: vec![0; 100].into(), condition: PutCondition::CreateOnly };
            assert!(matches!(bucket.apply_command(put, Timestamp(0)).0, CommandResult::Done));
        }
        simulation.run_for(8 * MINUTE).unwrap();
        let later_record = read_newest_record(&mut simulation);
        assert!(later_record.number <= record.number + 2, "checkpoints are 4 minutes apart");
        assert!(later_record.cursor.head.position <= record.cursor.head.position + 2);
        assert_eq!(later_record.engine.tables, record.engine.tables);
        let bucket = simulation.get_bucket_mut();
        // Below the live epoch nothing shows that the stray slot stops no leader, so a fence replaces it.
        let [table, slot] = stray_paths.map(|path| bucket.get_bytes(&path).cloned());
        assert!(table.is_none() && slot.as_ref().is_none_or(|bytes| *bytes == FENCE_OBJECT[..]));
        assert!(bucket.list_objects(LOG_DIRECTORY, None).len() <= slot_count + usize::from(slot.is_some()));
        simulation.run_to_end().unwrap();
    }
}

/// Each ends its workload with tiers that take dozens of steps to merge.
#[test]
fn a_backlog_of_merges_does_not_delay_erasure() {
    for seed in [140_003_525, 140_041_640] {
        run_scenario(Scenario::from_seed(seed)).unwrap();
    }
}
