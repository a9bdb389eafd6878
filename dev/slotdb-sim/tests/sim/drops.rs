//! Tables and indexes that are dropped while clients use them. The oracle checks every event.

use slotdb_format::model::{Insert, Operation, TableOptions};
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{BASKETS, Workload, create_schema, create_value, create_write};

use crate::direct_inserts::store_unreserved_insert;
use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };

/// A node of an earlier release, without peers, acknowledges an insert. At once, a client of the leader replaces the table.
fn run_replacement_after_direct_insert(seed: u64) -> CheckResult<RunReport> {
    let create_table =
        create_write(Operation::CreateTable { name: BASKETS.into(), options: TableOptions { direct: true } });
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    simulation.run_scripts(0..3, |_| [create_schema(), vec![create_table.clone()]].concat())?;
    simulation.run_for(SECOND + SECOND * seed as u32 / 100)?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let table_id = simulation.get_oracle().find_table_id(&BASKETS.into());
    let insert = Insert { table_id, ..Insert::new(BASKETS, 1, create_value([("size", 1.0)])) };
    assert!(store_unreserved_insert(&mut simulation, (leader_index + 1) % 3, insert)?, "seed {seed}");
    let script = vec![create_write(Operation::DropTable { name: BASKETS.into() }), create_table];
    simulation.add_client(ClientSettings::new_pinned(leader_index), Workload::new_scripted(script));
    simulation.run_for(4 * SECOND)?;
    simulation.run_to_end()
}

#[test]
fn an_acknowledged_direct_insert_never_enters_a_later_table() {
    (0..40).for_each(|seed| _ = run_replacement_after_direct_insert(seed).expect("the run has no violation"));
}

#[test]
fn clients_drop_and_use_a_table_through_a_follower_without_peers() {
    for seed in 0..10 {
        let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
        simulation.run_scripts(0..3, |_| create_schema()).unwrap();
        let follower_index = simulation.list_nodes(NodeRole::Follower)[0];
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), PARTITION));
        (0..6).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index % 3), Workload::new_dropping()));
        simulation.run_for(15 * SECOND).unwrap();
        let statistics = simulation.run_to_end().unwrap().statistics;
        assert!(statistics.dropped_table_count > 0 && statistics.direct_insert_count > 0, "{statistics:?}");
    }
}

#[test]
fn ignoring_the_table_id_is_caught() {
    assert_caught(PlantedBug::IgnoreTableId, run_replacement_after_direct_insert, Property::DroppedTable);
}

#[test]
fn ignoring_writes_after_a_background_job_is_caught() {
    assert_caught(
        PlantedBug::IgnoreLaterWrites,
        |seed| run_scenario(Scenario::from_seed(seed)),
        Property::SnapshotRead,
    );
}
