//! As-of reads and watches that nodes answer from the bucket. The oracle checks every result.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::model::{Consistency, KeyRange, Operation, Query, TableOptions, WatchQuery};
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{BASKETS, ORDERS, SEATS, Workload, create_read, create_scan, create_schema, create_write};

use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

/// Nodes keep little of the log in memory, and a step of a watch covers few batches.
fn create_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new_healthy(seed, 2);
    for node in &mut scenario.nodes {
        node.tuning.backlog_bytes = 500;
        node.tuning.layer_age = Duration::from_millis(200);
        node.engine.history_step_bytes = 2000;
    }
    scenario
}

/// The follower lags, so the bucket has drops that its catalog lacks.
fn run_watches_of_a_dropped_table(seed: u64) -> CheckResult<RunReport> {
    // The only follower would replace the leader instead of lagging.
    let mut scenario = create_scenario(seed);
    scenario.nodes.push(scenario.nodes[0].clone());
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..3, |_| create_schema())?;
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    simulation.inject_fault(Fault::Node(Target::Followers, partition));
    (0..9).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index % 3), Workload::new_dropping()));
    for _ in 0..5 {
        simulation.run_for(SECOND)?;
        // A node's memory has every entry after its checkpoint, so only these watches read the bucket.
        let end = simulation.get_oracle().get_checkpoint_position().0;
        for after in (end.saturating_sub(60)..end).step_by(3).map(Position) {
            let query = Query::Changes { table: BASKETS.into(), range: KeyRange::all(), after };
            let workload = Workload::new_single(create_read(query, Consistency::Local));
            simulation.add_client(ClientSettings::new_pinned(after.0 as usize / 3 % 3), workload);
        }
    }
    simulation.run_to_end()
}

/// One batch drops the table of waiting watches and creates it again.
fn run_replacement_under_waiting_watches(seed: u64) -> CheckResult<RunReport> {
    let create_table = create_write(Operation::CreateTable { name: BASKETS.into(), options: TableOptions::default() });
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 1));
    simulation.run_scripts(0..1, |_| [create_schema(), vec![create_table.clone()]].concat())?;
    let query =
        Query::Changes { table: BASKETS.into(), range: KeyRange::all(), after: simulation.get_oracle().get_position() };
    simulation.add_client(ClientSettings::new_pinned(0), Workload::new_single(create_read(query, Consistency::Local)));
    simulation.run_for(SECOND / 4)?;
    for request in [create_write(Operation::DropTable { name: BASKETS.into() }), create_table] {
        simulation.add_client(ClientSettings::new_pinned(0), Workload::new_single(request));
    }
    simulation.run_for(2 * SECOND)?;
    simulation.run_to_end()
}

#[test]
fn a_restarted_node_reads_and_watches_from_every_retained_position() {
    let mut scenario = create_scenario(1);
    // The random workload can set a shorter retention.
    scenario.nodes.iter_mut().for_each(|node| node.retention.min_ms = node.retention.default_ms);
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..2, |_| create_schema()).unwrap();
    let first_position = simulation.get_oracle().get_position();
    (0..2).for_each(|index| simulation.add_client(ClientSettings::new_pinned(index), Workload::new_random()));
    simulation.run_for(3 * SECOND).unwrap();
    let positions = (first_position.0..simulation.get_oracle().get_position().0).map(Position);
    let before = simulation.run_to_end().unwrap().statistics;

    for position in positions.clone() {
        let scan = create_read(create_scan(SEATS, None, KeyRange::all()), Consistency::AtPosition(position));
        let query = Query::Changes { table: SEATS.into(), range: KeyRange::all(), after: position };
        let ranges = vec![(SEATS.into(), KeyRange::all()), (ORDERS.into(), KeyRange::all())];
        let watch = Query::Watch(WatchQuery {
            ranges,
            after: position,
            skipped_count: 0,
            include_previous: true,
            fields: None,
        });
        let reads = vec![scan, create_read(query, Consistency::Local), create_read(watch, Consistency::Local)];
        simulation.run_scripts(0..1, |_| reads.clone()).unwrap();
    }
    let (after, position_count) = (simulation.get_statistics(), positions.count() as u64);
    assert!(position_count > 50);
    assert!(after.history_read_count - before.history_read_count >= position_count, "{after:?}");
    assert!(after.history_watch_count - before.history_watch_count >= 2 * position_count, "{after:?}");
    assert!(after.watched_expiry_count > before.watched_expiry_count, "{after:?}");
    assert!(after.watched_previous_count > before.watched_previous_count, "{after:?}");
}

#[test]
fn no_watch_passes_a_drop() {
    let mut history_watch_count = 0;
    for seed in 0..20 {
        history_watch_count += run_watches_of_a_dropped_table(seed).unwrap().statistics.history_watch_count;
        assert_eq!(run_replacement_under_waiting_watches(seed).unwrap().statistics.dropped_table_count, 1);
    }
    assert!(history_watch_count >= 40, "{history_watch_count} watches read the bucket");
}

#[test]
fn a_watch_that_passes_a_drop_in_the_bucket_is_caught() {
    assert_caught(PlantedBug::HistoryPassesDrop, run_watches_of_a_dropped_table, Property::DroppedTable);
}

#[test]
fn collecting_slots_before_they_are_archived_is_caught() {
    let run_seed = |seed| run_scenario(Scenario::from_seed(seed));
    assert_caught(PlantedBug::CollectBeforeArchiving, run_seed, Property::Durability);
}

#[test]
fn reading_the_end_of_a_replay_is_caught() {
    assert_caught(
        PlantedBug::HistoryReadsEndOfReplay,
        |seed| run_scenario(Scenario::from_seed(seed)),
        Property::SnapshotRead,
    );
}
