//! The simulation catches the planted bugs that need a lasting fault, a long backlog or a long load.

use std::time::Duration;

use slotdb_format::model::{Key, KeyRange, MutationKind, RangeDeletion, Route};
use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property, Violation};
use slotdb_sim::process::{ClientSettings, CommandKind, Interruption, Trigger};
use slotdb_sim::simulation::{Fault, NodeFault, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{
    SEATS, Workload, create_mutation, create_order, create_schema, create_transaction, create_value,
};

use crate::failover::{SECOND, start_cluster};

const SEED_COUNT: u64 = 3;
/// The search stops at the first seed that shows the bug.
const MAX_SEED_COUNT: u64 = 30;
const PARTITION: NodeFault =
    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
const KILL: NodeFault = NodeFault::Kill { downtime: Duration::from_secs(600), closes_sockets: true };
const DAY_MS: i64 = 24 * 3_600_000;

/// Every seed passes `run_seed`. With `bug`, some seed violates `expected` with a message that has `expected_text`.
fn assert_reported(bug: PlantedBug, run_seed: fn(u64) -> CheckResult, expected: Property, expected_text: &str) {
    (0..SEED_COUNT).for_each(|seed| run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    set_planted_bug(Some(bug));
    let violation = (0..MAX_SEED_COUNT).find_map(|seed| Some((seed, run_seed(seed).err()?)));
    set_planted_bug(None);
    let (seed, violation) = violation.unwrap_or_else(|| panic!("no seed shows {bug:?}"));
    println!("seed {seed} shows {bug:?}");
    assert!(violation.property == expected && violation.message.contains(expected_text), "{bug:?}: {violation}");
}

fn require_progress(is_satisfied: bool, message: String) -> CheckResult {
    is_satisfied.then_some(()).ok_or(Violation { property: Property::Progress, message })
}

/// Adds `client_count` clients of one node, which each insert `order_count` orders.
fn add_writers(simulation: &mut Simulation, node_index: usize, client_count: i64, order_count: i64) {
    for client_number in 1..=client_count {
        let orders = (0..order_count).map(|number| create_order(100_000 * client_number + number, 0, Route::Log));
        simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(orders.collect()));
    }
}

/// The only follower is cut off, takes over, and pauses before its first fence. The leader writes about 2,000 slots.
fn run_return_of_a_stale_candidate(seed: u64) -> CheckResult {
    let mut scenario = Scenario { put_latency_ms: 8, ..Scenario::new_healthy(seed, 2) };
    // A floor that has risen would end the candidacy too.
    scenario.nodes.iter_mut().for_each(|node| node.tuning.layer_age = 3600 * SECOND);
    let (mut simulation, leader_index) = start_cluster(scenario);
    let trigger =
        Trigger { kind: CommandKind::PutFence, interruption: Interruption::PauseBefore, duration: 40 * SECOND };
    simulation.inject_fault(Fault::Arm(trigger));
    simulation.inject_fault(Fault::Node(Target::Followers, PARTITION));
    add_writers(&mut simulation, leader_index, 2, 4000);
    simulation.run_for(39 * SECOND)?;
    assert_eq!(simulation.list_nodes(NodeRole::Candidate), [1 - leader_index], "seed {seed}");
    let epoch_count = simulation.get_statistics().epoch_count;
    simulation.run_for(3 * SECOND)?;
    let has_yielded = simulation.list_nodes(NodeRole::Candidate).is_empty()
        && simulation.list_nodes(NodeRole::Leader) == [leader_index]
        && simulation.get_statistics().epoch_count == epoch_count;
    require_progress(has_yielded, format!("the candidacy has led to {}", simulation.format_roles()))
}

/// A standby misses about 2,000 slots, and reads them only in its takeover.
fn run_takeover_with_a_long_backlog(seed: u64) -> CheckResult {
    let mut scenario = Scenario::new_healthy(seed, 2);
    scenario.nodes.iter_mut().for_each(|node| node.tuning.backlog_bytes = 500);
    let (mut simulation, leader_index) = start_cluster(Scenario { put_latency_ms: 8, ..scenario });
    add_writers(&mut simulation, leader_index, 2, 4000);
    for fault in [NodeFault::FailRequests("GET"), NodeFault::FailForwarding] {
        simulation.inject_fault(Fault::Node(Target::Followers, fault));
    }
    simulation.inject_fault(Fault::Node(Target::Followers, NodeFault::Pause(35 * SECOND)));
    simulation.run_for(36 * SECOND)?;
    simulation.inject_fault(Fault::Node(Target::Leaders, KILL));
    simulation.run_for(SECOND / 10)?;
    assert_eq!(simulation.list_nodes(NodeRole::Candidate), [1 - leader_index], "seed {seed}");
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.run_for(5 * SECOND)?;
    let roles = simulation.format_roles();
    require_progress(roles.contains('L'), format!("the takeover has not ended: {roles}"))
}

/// Two nodes without caches and with 20,000 bytes of memory, whose clients know both. `faults` then last for one node.
fn run_lasting_fault(seed: u64, faults: &[NodeFault]) -> CheckResult {
    let mut scenario = Scenario::new_healthy(seed, 2);
    for node in &mut scenario.nodes {
        (node.engine.cache_bytes, node.tuning.layer_age, node.tuning.max_memory_state_bytes) = (0, SECOND / 5, 20_000);
    }
    let client = ClientSettings { node_indexes: vec![0, 1], max_interval_ms: 400, ..ClientSettings::new_pinned(0) };
    (scenario.clients, scenario.duration) = (vec![client; 4], 3 * SECOND);
    scenario.lasting_faults = faults.iter().map(|fault| (seed as usize % 2, *fault)).collect();
    scenario.min_lasting_duration = 10 * SECOND;
    run_scenario(scenario).map(drop)
}

#[test]
fn takeover_that_holds_its_whole_backlog_is_caught() {
    assert_reported(PlantedBug::TakeoverInOnePass, run_takeover_with_a_long_backlog, Property::Progress, "holds");
}

#[test]
fn candidate_that_never_yields_is_caught() {
    assert_reported(PlantedBug::CandidateNeverYields, run_return_of_a_stale_candidate, Property::Progress, "candidacy");
}

#[test]
fn nodes_that_replace_each_other_in_turn_are_caught() {
    let run_seed = |seed| {
        let lasting_faults = vec![(0, PARTITION)];
        run_scenario(Scenario {
            lasting_faults,
            duration: 3 * SECOND,
            min_lasting_duration: 40 * SECOND,
            ..Scenario::new_healthy(seed, 2)
        })
        .map(drop)
    };
    assert_reported(PlantedBug::DeposedLeaderReplacesSuccessor, run_seed, Property::Progress, "epochs began");
}

#[test]
fn node_without_the_store_that_keeps_its_clients_is_caught() {
    let run_seed = |seed| run_lasting_fault(seed, &[NodeFault::DisconnectStore, PARTITION]);
    assert_reported(PlantedBug::KeepClientsWithoutStore, run_seed, Property::Progress, "waits for");
}

#[test]
fn follower_that_passes_its_memory_limit_is_caught() {
    let run_seed = |seed| run_lasting_fault(seed, &[NodeFault::DisconnectStore, NodeFault::RefuseRequests]);
    assert_reported(PlantedBug::ApplyPastMemoryLimit, run_seed, Property::Progress, "keeps growing");
}

/// A follower forwards a write and then hears nothing. After a day of log time, it skips to a checkpoint without the verdict.
fn run_discarded_verdict(seed: u64) -> CheckResult {
    let mut scenario = Scenario::new_healthy(seed, 3);
    for node in &mut scenario.nodes {
        (node.tuning.layer_age, node.tuning.backlog_bytes, node.retention.default_ms) = (SECOND / 5, 500, 0);
    }
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..3, |_| create_schema())?;
    simulation.run_for(3 * SECOND)?;
    let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
    let follower_index = (leader_index + 1) % 3;
    let settings = ClientSettings { timeout: 120 * SECOND, ..ClientSettings::new_pinned(follower_index) };
    simulation.add_client(settings, Workload::new_single(create_order(1, 0, Route::Log)));
    simulation.run_for(Duration::from_millis(20))?;
    for fault in [PARTITION, NodeFault::DisconnectStore] {
        simulation.inject_fault(Fault::Node(Target::Node(follower_index), fault));
    }
    // A verdict's retention counts from its first checkpoint, and that follower may have had the duty.
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::StepAllClocks { step_ms: 2 * DAY_MS });
    for order_id in 2..30 {
        simulation.run_scripts([leader_index], |_| vec![create_order(order_id, 0, Route::Log)])?;
        simulation.run_for(SECOND)?;
    }
    simulation.inject_fault(Fault::ReconnectStore);
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.get_statistics().unknown_outcome_count, 1, "seed {seed} has kept the verdict");
    Ok(())
}

#[test]
fn error_for_a_write_whose_verdict_was_discarded_is_caught() {
    assert_reported(
        PlantedBug::ReportErrorAfterSkip,
        run_discarded_verdict,
        Property::VerdictAgreement,
        "no longer retained",
    );
}

/// A range deletion lists many small blocks, while the layers with other writes of its range leave memory.
fn run_long_listing(seed: u64) -> CheckResult {
    let mut scenario = Scenario::new_healthy(seed, 1);
    let node = &mut scenario.nodes[0];
    (node.tuning.layer_age, node.tuning.backlog_bytes) = (SECOND / 20, 500);
    (node.engine.cache_bytes, node.engine.tree.block_bytes, node.engine.tree.table_bytes) = (0, 64, 400);
    node.engine.load_page_limit = 2;
    let mut simulation = Simulation::new(scenario);
    let put = MutationKind::Put { value: create_value([("cart", 1.0), ("paid", 0.0)]), ttl_ms: None };
    let create_puts = |seats: std::ops::Range<i64>| {
        create_transaction(Vec::new(), seats.map(|seat| create_mutation(SEATS, (9, seat), put.clone())).collect())
    };
    simulation.run_scripts(0..1, |_| create_schema().into_iter().chain([create_puts(0..200)]).collect())?;
    simulation.run_for(3 * SECOND)?;
    simulation.set_put_latency(400);
    let puts = (200..400).map(|seat| create_puts(seat..seat + 1));
    simulation.add_client(ClientSettings::new_pinned(0), Workload::new_scripted(puts.collect()));
    let deletion = MutationKind::DeleteRange(Box::new(RangeDeletion { range: KeyRange::prefix(9), limit: None }));
    let deletion = create_transaction(Vec::new(), vec![create_mutation(SEATS, Key::default(), deletion)]);
    let settings = ClientSettings { timeout: 40 * SECOND, ..ClientSettings::new_pinned(0) };
    simulation.add_client(settings, Workload::new_single(deletion));
    simulation.run_for(41 * SECOND)?;
    let statistics = simulation.get_statistics();
    require_progress(statistics.unknown_outcome_count == 0, "the deletion has timed out".to_owned())?;
    simulation.set_put_latency(80);
    simulation.run_to_end().map(drop)
}

#[test]
fn range_deletion_that_discards_an_old_listing_is_caught() {
    assert_reported(PlantedBug::DiscardOldListing, run_long_listing, Property::Progress, "timed out");
}

#[test]
fn range_deletion_that_misses_released_writes_is_caught() {
    assert_reported(PlantedBug::ListingIgnoresReleasedWrites, run_long_listing, Property::VerdictAgreement, "");
}
