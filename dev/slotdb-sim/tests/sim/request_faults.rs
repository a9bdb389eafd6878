//! Each kind of store request with each kind of failure: none loses data or stops erasure.

use std::time::Duration;

use slotdb_format::log::Floor;
use slotdb_format::model::MutationKind;
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::TableName;
use slotdb_sim::environment::{Command, RequestFailure, RequestFault};
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::process::ClientSettings;
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target};
use slotdb_sim::workload::{SEATS, create_mutation, create_schema, create_transaction, create_value};

use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;
use crate::zonal::create_policy;

/// Every request that a node with right clocks sends. Tables are written with one PUT, so there is no multipart upload.
const REQUEST_KINDS: [&str; 33] = [
    "PUT log",
    "PUT fence",
    "PUT claim",
    "PUT floor",
    "PUT lease",
    "PUT resume-slot",
    "PUT direct-path",
    "PUT inbox",
    "PUT aborts",
    "PUT tables",
    "PUT checkpoints",
    "PUT archive",
    "GET log",
    "GET floor",
    "GET lease",
    "GET resume-slot",
    "GET direct-path",
    "GET inbox",
    "GET aborts",
    "GET tables",
    "GET checkpoints",
    "GET archive",
    "LIST log",
    "LIST inbox",
    "LIST tables",
    "LIST checkpoints",
    "LIST archive",
    "LIST segments",
    "DELETE log",
    "DELETE inbox",
    "DELETE tables",
    "DELETE checkpoints",
    "DELETE archive",
];

const SEGMENT_REQUEST_KINDS: [&str; 3] = ["PUT segments", "GET segments", "DELETE segments"];
const ZONAL_REQUEST_KINDS: [&str; 5] = ["PUT zones", "PUT zonal-fence", "GET zones", "LIST zones", "DELETE zones"];

/// A follower without peers uses the inbox, its inserts are aborted, and the leader dies, while collection runs all the time.
fn create_scenario(seed: u64, fault: RequestFault) -> Scenario {
    let mut scenario = Scenario::new_healthy(seed, 3);
    for node in &mut scenario.nodes {
        node.tuning.layer_age = Duration::from_millis(200);
        node.tuning.backlog_bytes = 8000;
        node.retention.default_ms = 1000;
        node.engine.tree.min_garbage_age_ms = 3000;
        node.engine.cache_bytes = 8000;
    }
    let create_client = |node_index| ClientSettings { max_interval_ms: 60, ..ClientSettings::new_pinned(node_index) };
    scenario.clients = (0..3).map(create_client).collect();
    let partition = NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
    let kill = NodeFault::Kill { downtime: SECOND, closes_sockets: true };
    scenario.faults = vec![
        (2 * SECOND, Fault::Node(Target::Followers, partition)),
        (5 * SECOND, Fault::HealNetwork),
        (6 * SECOND, Fault::Node(Target::Leaders, kill)),
    ];
    scenario
        .faults
        .extend((0..20).map(|index| (3 * SECOND + index * SECOND / 10, Fault::ResolveOpenInserts(index as usize % 3))));
    if fault.kind.as_deref().is_some_and(|kind| ZONAL_REQUEST_KINDS.contains(&kind)) {
        scenario = scenario.with_zonal_policy(create_policy(3));
    }
    if fault.kind.as_deref().is_some_and(|kind| kind.ends_with("segments")) {
        scenario = scenario.add_segments();
    }
    Scenario { duration: 8 * SECOND, request_fault: Some(fault), ..scenario }
}

/// Half of the requests of `kind` fail under load. After the recovery, rows are deleted, and all of them fail for
/// as long as the erasure would take. Returns the report and the number of failures.
fn run_failures(seed: u64, kind: &str, failure: RequestFailure) -> CheckResult<(RunReport, u64)> {
    let fault = RequestFault { kind: Some(kind.to_owned()), failure, probability: 0.5 };
    let mut simulation = Simulation::new(create_scenario(seed, fault.clone()));
    let report = simulation.run_to_end()?;

    let write_seat = |kind| create_transaction(Vec::new(), vec![create_mutation(SEATS, (9, 9), kind)]);
    let value = create_value([("cart", 1.0), ("paid", 0.0)]);
    for kind in [MutationKind::Put { value, ttl_ms: None }, MutationKind::Delete] {
        simulation.run_scripts(0..1, |_| vec![write_seat(kind.clone())])?;
        simulation.run_for(SECOND / 2)?;
    }
    let position = simulation.get_oracle().get_position();
    simulation.set_request_fault(Some(RequestFault { probability: 1.0, ..fault }));
    simulation.run_for(200 * SECOND)?;
    simulation.set_request_fault(None);
    simulation.check_erasure(position)?;
    Ok((report, simulation.get_request_faults().failure_counts.get(kind).copied().unwrap_or_default()))
}

fn assert_harmless(failure: RequestFailure) {
    for kind in REQUEST_KINDS
        .into_iter()
        .chain(ZONAL_REQUEST_KINDS)
        .chain(SEGMENT_REQUEST_KINDS)
        .filter(|kind| failure.applies_to(kind))
    {
        let run_seed =
            |seed| run_failures(seed, kind, failure).unwrap_or_else(|error| panic!("{kind}, seed {seed}: {error}"));
        assert!((0..100).any(|seed| run_seed(seed).1 > 0), "no {kind} has failed");
    }
}

#[test]
fn every_kind_of_request_is_listed() {
    let fault = RequestFault { kind: None, failure: RequestFailure::Error, probability: 0.0 };
    let scenario = create_scenario(0, fault);
    for scenario in [scenario.clone(), scenario.clone().add_segments(), scenario.with_zonal_policy(create_policy(3))] {
        let mut simulation = Simulation::new(scenario);
        simulation.run_to_end().unwrap();
        for kind in simulation.get_request_faults().failure_counts.keys().map(String::as_str) {
            assert!(
                [&REQUEST_KINDS[..], &ZONAL_REQUEST_KINDS, &SEGMENT_REQUEST_KINDS].concat().contains(&kind),
                "{kind} is not listed"
            );
        }
    }
}

#[test]
fn an_error_status_is_harmless() {
    assert_harmless(RequestFailure::Error);
}

#[test]
fn a_rejected_put_is_harmless() {
    assert_harmless(RequestFailure::Rejection);
}

#[test]
fn a_lost_reply_is_harmless() {
    assert_harmless(RequestFailure::LostReply);
}

#[test]
fn a_rejected_retry_of_a_put_is_harmless() {
    assert_harmless(RequestFailure::RejectedRetry);
}

#[test]
fn a_late_effect_is_harmless() {
    assert_harmless(RequestFailure::LateEffect);
}

#[test]
fn ignoring_a_rejected_put_is_caught() {
    fn run_rejections(seed: u64, kind: &str) -> CheckResult<RunReport> {
        Ok(run_failures(seed, kind, RequestFailure::Rejection)?.0)
    }
    assert_caught(PlantedBug::IgnoreRejectedTablePut, |seed| run_rejections(seed, "PUT tables"), Property::Durability);
    assert_caught(
        PlantedBug::IgnoreRejectedCheckpointPut,
        |seed| run_rejections(seed, "PUT checkpoints"),
        Property::Durability,
    );
    assert_caught(PlantedBug::IgnoreRejectedFloorPut, |seed| run_rejections(seed, "PUT floor"), Property::Durability);
}

#[test]
fn ending_collection_on_an_idle_database_is_caught() {
    let run_seed = |seed| Ok(run_failures(seed, "DELETE tables", RequestFailure::Error)?.0);
    assert_caught(PlantedBug::StopCollectingWhenIdle, run_seed, Property::Erasure);
}

/// Erases everything, adds a table of the generation after the newest checkpoint as a crashed writer does, and checks again.
fn run_with_orphan_table(seed: u64) -> CheckResult<RunReport> {
    let fault = RequestFault { kind: None, failure: RequestFailure::Error, probability: 0.0 };
    let mut simulation = Simulation::new(create_scenario(seed, fault));
    let report = simulation.run_to_end()?;
    let position = simulation.get_oracle().get_position();
    simulation.check_erasure(position).expect("the database is erased before it has the orphan");

    let bucket = simulation.get_bucket_mut();
    let floor = Floor::decode(bucket.get_bytes(&ObjectName::Floor.to_string()).unwrap()).unwrap();
    let path = TableName { generation: floor.checkpoint_number.next(), id: 1 }.to_string();
    let put = Command::Put { path: path.clone(), bytes: "deleted value".into(), condition: PutCondition::CreateOnly };
    bucket.apply_command(put, Timestamp(0));
    simulation.check_erasure(position)?;
    assert_eq!(simulation.get_bucket_mut().get_bytes(&path), None, "the erasure check passed although {path} exists");
    Ok(report)
}

#[test]
fn an_orphan_table_of_the_next_generation_is_collected() {
    run_with_orphan_table(0).unwrap();
}

#[test]
fn an_uncollected_orphan_table_of_the_next_generation_is_caught() {
    assert_caught(PlantedBug::StopCollectingWhenIdle, run_with_orphan_table, Property::Erasure);
}

#[test]
fn erasure_completes_after_a_compaction_of_many_steps() {
    let mut scenario = Scenario::new_healthy(0, 1);
    let tree = &mut scenario.nodes[0].engine.tree;
    (tree.table_bytes, tree.block_bytes, tree.step_bytes) = (400, 64, 400);
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();

    // The only removal has the highest key, so the last step drops it.
    let write_seat = |seat, kind| create_mutation(SEATS, (9, seat), kind);
    let put = MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: None };
    for last_kind in [put.clone(), MutationKind::Delete] {
        let writes = (0..600).map(|seat| write_seat(seat, put.clone())).chain([write_seat(600, last_kind)]);
        simulation.run_scripts(0..1, |_| vec![create_transaction(Vec::new(), writes.clone().collect())]).unwrap();
        simulation.run_for(10 * SECOND).unwrap();
    }
    let started_at = simulation.get_time();
    simulation.check_erasure(simulation.get_oracle().get_position()).unwrap();
    let duration = simulation.get_time() - started_at;
    assert!(duration > 480 * SECOND, "erasure took {duration:?}, which is within the bound for a single step");
}
