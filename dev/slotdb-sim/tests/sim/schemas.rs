//! Schemas, and indexes that include fields.

use slotdb_format::planted_bugs::PlantedBug;
use slotdb_sim::oracle::Property;
use slotdb_sim::simulation::{Scenario, run_scenario};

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
