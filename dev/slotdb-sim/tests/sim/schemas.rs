//! Schemas, indexes that include fields, and subscriptions.

use slotdb_format::ids::Position;
use slotdb_format::model::{Insert, Operation, SUBSCRIPTION_TABLE, Value};
use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::{CheckResult, Property};
use slotdb_sim::simulation::{RunReport, Scenario, Simulation, run_scenario};
use slotdb_sim::workload::{create_schema, create_write};

use crate::planted_bugs::assert_caught;

#[test]
fn planted_bugs_are_caught() {
    for (bug, property) in [
        (PlantedBug::CoverEveryFilter, Property::SnapshotRead),
        (PlantedBug::ReturnEntryVersion, Property::SnapshotRead),
        (PlantedBug::SkipSchemaCheck, Property::VerdictAgreement),
    ] {
        assert_caught(bug, |seed| run_scenario(Scenario::from_seed(seed * 13 + 9)), property);
    }
}

/// Each client alternately creates a subscription and purges.
fn run_purges_beside_subscriptions(seed: u64) -> CheckResult<RunReport> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, 3));
    let create_table = Operation::CreateTable { name: SUBSCRIPTION_TABLE.into(), options: Default::default() };
    simulation.run_scripts(0..3, |_| [create_schema(), vec![create_write(create_table.clone())]].concat())?;
    simulation.run_scripts(0..3, |client| {
        let create_operations = |round: u64| {
            let value = Value::Json(format!(r#"{{"position":{}}}"#, 12 - round).into());
            let insert = Insert::new(SUBSCRIPTION_TABLE, (client as i64, round as i64), value);
            [Operation::Insert(insert), Operation::Purge { position: Some(Position(6 + round)) }]
        };
        let operations = (0..6).flat_map(create_operations).chain([Operation::ForcePurge { position: None }]);
        operations.map(create_write).collect()
    })?;
    simulation.run_to_end()
}

#[test]
fn purge_passes_no_subscription() {
    assert_caught(PlantedBug::PurgePassesSubscription, run_purges_beside_subscriptions, Property::VerdictAgreement);
}
