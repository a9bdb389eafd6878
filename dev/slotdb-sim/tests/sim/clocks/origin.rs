//! A log whose time starts a day from real time, because the store's clock was wrong at its first batch.

use super::*;

#[test]
fn lead_that_both_clocks_showed_stays_refused_when_they_disagree() {
    let mut simulation = Simulation::new(Scenario::new_healthy(0, 1));
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: DAY_MS });
    simulation.run_scripts(0..1, |_| create_schema()).unwrap();
    assert!(measure_lag_ms(&mut simulation) < 2000 - DAY_MS);
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: 2000 });
    simulation.run_for(15 * SECOND).unwrap();
    measure_lag_ms(&mut simulation);
    let time = simulation.get_oracle().get_log_time() + SECOND;
    simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Pause(5 * SECOND)));
    simulation.inject_fault(Fault::SetStoreClockOffset { offset_ms: DAY_MS });
    simulation.run_for(6 * SECOND).unwrap();
    measure_lag_ms(&mut simulation);
    assert!(!is_time_accepted(&mut simulation, time));
}
