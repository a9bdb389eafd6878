//! The raise of the cluster version, and nodes of the release before it.

use slotdb_format::cluster_version::ClusterVersion::{self, V4, V5, V6};
use slotdb_format::model::Operation;
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_format::wire::NodeRole;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{Fault, NodeFault, RunReport, Scenario, Simulation, Target, run_scenario};
use slotdb_sim::workload::{create_schema, create_write};

use crate::direct_inserts::kill_node;
use crate::failover::SECOND;
use crate::planted_bugs::assert_caught;

/// The old and the new version.
const UPGRADES: [(ClusterVersion, ClusterVersion); 3] = [(V4, V5), (V4, V6), (V5, V6)];

fn run_upgrade(seed: u64, old_version: ClusterVersion) -> CheckResult<RunReport> {
    run_scenario(Scenario::from_seed(seed).add_upgrade(old_version))
}

fn list_seeded_upgrades() -> impl Iterator<Item = (u64, (ClusterVersion, ClusterVersion))> {
    (0..5).flat_map(|seed| UPGRADES.map(|upgrade| (seed, upgrade)))
}

fn start_old_cluster(seed: u64, old_version: ClusterVersion) -> Simulation {
    let mut scenario = Scenario::new_healthy(seed, 3);
    scenario.nodes.iter_mut().for_each(|node| node.tuning.max_cluster_version = old_version);
    let mut simulation = Simulation::new(scenario);
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    simulation
}

fn replace_node(simulation: &mut Simulation, index: usize, version: ClusterVersion) {
    simulation.inject_fault(Fault::Node(Target::Node(index), NodeFault::SetRelease(version)));
    kill_node(simulation, index, SECOND / 2);
    simulation.run_for(2 * SECOND).unwrap();
}

fn list_versions(simulation: &Simulation) -> [Option<ClusterVersion>; 3] {
    [0, 1, 2].map(|index| simulation.get_cluster_version(index))
}

/// Upgrades two nodes, and restarts the third until one of those leads. Returns the third.
fn upgrade_all_but_one(simulation: &mut Simulation, old_version: ClusterVersion, new_version: ClusterVersion) -> usize {
    (0..2).for_each(|index| replace_node(simulation, index, new_version));
    replace_node(simulation, 2, old_version);
    assert!(matches!(simulation.list_nodes(NodeRole::Leader)[..], [0 | 1]));
    2
}

#[test]
fn new_database_has_the_latest_version_from_its_first_entry() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 3));
    simulation.run_scripts(0..3, |_| create_schema()).unwrap();
    assert_eq!(list_versions(&simulation), [Some(V6); 3]);
}

#[test]
fn version_rises_only_after_the_last_node_is_upgraded() {
    for (seed, (old_version, new_version)) in list_seeded_upgrades() {
        let mut simulation = start_old_cluster(seed, old_version);
        let old_index = upgrade_all_but_one(&mut simulation, old_version, new_version);
        simulation.run_for(15 * SECOND).unwrap();
        // The successor's followers have no link to it at first.
        let leader_index = simulation.list_nodes(NodeRole::Leader)[0];
        replace_node(&mut simulation, leader_index, new_version);
        simulation.run_for(15 * SECOND).unwrap();
        assert_eq!(list_versions(&simulation), [Some(old_version); 3], "seed {seed}");
        replace_node(&mut simulation, old_index, new_version);
        simulation.run_for(11 * SECOND).unwrap();
        assert_eq!(list_versions(&simulation), [Some(new_version); 3], "seed {seed}");
        simulation.run_to_end().unwrap();
    }
}

#[test]
fn purge_is_invalid_until_the_version_has_risen() {
    let mut simulation = start_old_cluster(0, V4);
    let old_index = upgrade_all_but_one(&mut simulation, V4, V6);
    let count_rejected_purges = |simulation: &mut Simulation| {
        let rejected_count = simulation.get_statistics().rejected_count;
        simulation.run_scripts([0], |_| vec![create_write(Operation::Purge { position: None })]).unwrap();
        simulation.get_statistics().rejected_count - rejected_count
    };
    assert_eq!(count_rejected_purges(&mut simulation), 1);
    replace_node(&mut simulation, old_index, V6);
    simulation.run_for(11 * SECOND).unwrap();
    assert_eq!(count_rejected_purges(&mut simulation), 0);
}

/// The last old node is paused until the version has risen.
fn run_late_old_node(
    seed: u64,
    (old_version, new_version): (ClusterVersion, ClusterVersion),
) -> CheckResult<RunReport> {
    let mut simulation = start_old_cluster(seed, old_version);
    let old_index = upgrade_all_but_one(&mut simulation, old_version, new_version);
    simulation.inject_fault(Fault::Node(Target::Node(old_index), NodeFault::Pause(14 * SECOND)));
    simulation.run_for(13 * SECOND)?;
    assert_eq!(list_versions(&simulation), [Some(new_version), Some(new_version), Some(old_version)], "seed {seed}");
    simulation.run_for(6 * SECOND)?;
    assert_eq!(list_versions(&simulation), [Some(new_version); 3], "seed {seed}: the old node has not stopped");
    simulation.run_to_end()
}

#[test]
fn old_node_that_misses_the_raise_stops() {
    list_seeded_upgrades().for_each(|(seed, upgrade)| _ = run_late_old_node(seed, upgrade).unwrap());
}

#[test]
fn upgrades_under_random_faults_keep_every_promise() {
    for old_version in [V4, V5] {
        let failures = Vec::from_iter((0..150).filter_map(|seed| Some((seed, run_upgrade(seed, old_version).err()?))));
        assert_eq!(failures, [], "from version {old_version}");
    }
}

#[test]
fn old_node_that_reads_past_the_raise_is_caught() {
    for bug in [PlantedBug::KeepEnvelopeVersion, PlantedBug::StreamToOutdatedNode] {
        assert_caught(bug, |seed| run_upgrade(seed, V4), Property::Compatibility);
        assert_caught(bug, |seed| run_upgrade(seed, V5), Property::Compatibility);
    }
}
