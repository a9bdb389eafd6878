//! What a new leader's log time depends on: a current sample of the store's clock, and the lags of release 0.4.0.

use slotdb_format::cluster_version::ClusterVersion::{V4, V5};
use slotdb_format::legacy::clock::{TIME_LAGS_PATH, encode_time_lags};
use slotdb_format::model::{Operation, TableOptions};
use slotdb_format::stored::clock_log::InvalidTimes;
use slotdb_sim::oracle::CheckResult;
use slotdb_sim::process::ClientSettings;
use slotdb_sim::workload::{Workload, create_write};

use super::*;

/// The only node restarts on an idle database, and is suspended `offset` after its takeover has begun. One write is sent
/// before the takeover and one at the end of the suspension. The oracle compares their log times with their starts.
fn suspend_takeover(scenario: Scenario, is_direct: bool, offset: Duration, stops_monotonic_clock: bool) -> CheckResult {
    let mut simulation = Simulation::new(scenario);
    let send_hold = |simulation: &mut Simulation| {
        simulation.add_client(ClientSettings::new_pinned(0), Workload::new_scripted(vec![create_hold(2000)]))
    };
    let create_table = || create_write(Operation::CreateTable { name: SEATS.into(), options: TableOptions::default() });
    simulation.run_scripts(0..1, |_| if is_direct { create_schema() } else { vec![create_table()] })?;
    simulation.run_for(20 * SECOND)?;
    kill_all_nodes(&mut simulation, SECOND);
    send_hold(&mut simulation);
    while simulation.list_nodes(NodeRole::Candidate).is_empty() {
        simulation.run_for(SECOND / 1000)?;
    }
    simulation.run_for(offset)?;
    let suspension = NodeFault::Suspend { duration: 5 * SECOND, stops_monotonic_clock };
    simulation.inject_fault(Fault::Node(Target::AllNodes, suspension));
    simulation.run_for(5 * SECOND - SECOND / 100)?;
    send_hold(&mut simulation);
    simulation.run_for(5 * SECOND)?;
    simulation.run_to_end().map(drop)
}

#[test]
fn ttl_starts_at_the_true_time_after_a_suspension_in_a_takeover() {
    for (seed, offset_ms) in (0..40).map(|seed| (seed, 4 * seed)) {
        for [is_zonal, is_direct, stops_monotonic_clock] in (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0)) {
            let mut scenario = Scenario::new_healthy(seed, 1);
            if is_zonal {
                scenario = scenario.with_zonal_policy(crate::zonal::create_policy(3));
            }
            let result = suspend_takeover(scenario, is_direct, Duration::from_millis(offset_ms), stops_monotonic_clock);
            assert!(result.is_ok(), "seed {seed}, {is_zonal}, {is_direct}, {stops_monotonic_clock}: {result:?}");
        }
    }
}

/// The node has started before the lag is stored, and has not observed it.
#[test]
fn lag_that_the_previous_release_stores_during_an_upgrade_is_refused() {
    for (wait, expected_version) in [(SECOND, V4), (15 * SECOND, V5)] {
        let mut scenario = Scenario::new_healthy(0, 1);
        (scenario.nodes[0].tuning.max_cluster_version, scenario.nodes[0].retention.default_ms) = (V4, 3_600_000);
        let mut simulation = Simulation::new(scenario);
        simulation.run_scripts(0..1, |_| create_schema()).unwrap();
        // The oracle accepts a refusal only after a clock fault.
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetWallClockOffset { offset_ms: 0 }));
        simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::SetRelease(V5)));
        kill_all_nodes(&mut simulation, SECOND);
        simulation.run_for(3 * SECOND).unwrap();
        let (time, mut lags) = (get_true_timestamp(simulation.get_time()), InvalidTimes::default());
        assert!(is_time_accepted(&mut simulation, time));

        lags.add_ranges([time..=time]);
        let (path, bytes) = (TIME_LAGS_PATH.into(), encode_time_lags(&lags));
        simulation
            .get_bucket_mut()
            .apply_command(Command::Put { path, bytes, condition: PutCondition::Overwrite }, time);
        simulation.run_for(wait).unwrap();
        let results = [time, time.add_offset_ms(1)].map(|time| is_time_accepted(&mut simulation, time));
        assert_eq!((results, simulation.get_cluster_version(0)), ([false, true], Some(expected_version)));
    }
}
