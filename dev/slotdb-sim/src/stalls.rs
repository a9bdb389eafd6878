//! Measures how long the log stalls under overlapping faults, although one node has no fault.
//!
//! Three nodes with default settings get three independent sequences of faults: on processes, on peer
//! links and on storage. A partition does not excuse a stall, since a node needs only the store to lead.

use std::time::Duration;

use slotdb_format::model::Route;
use slotdb_format::time::Instant;
use slotdb_format::wire::NodeRole;

use crate::environment::Random;
use crate::oracle::CheckResult;
use crate::process::ClientSettings;
use crate::simulation::{Fault, NodeFault, Scenario, Simulation, Target};
use crate::workload::{Workload, create_order, create_schema};

const NODE_COUNT: usize = 3;
const RUN_DURATION: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(10);
/// More than one client can insert in a run.
const ORDERS_PER_CLIENT: i64 = 2000;
/// A stall is described by the events from this long before its start.
const EVENT_LOOKBACK: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Stall {
    pub seed: u64,
    pub duration: Duration,
    /// Faults and changes of role, up to the end of the stall.
    pub events: Vec<String>,
}

#[derive(Clone, Copy)]
enum FaultClass {
    Process,
    Peers,
    Storage,
}

struct FaultSequence {
    class: FaultClass,
    due_at: Instant,
    active: Option<ActiveFault>,
}

struct ActiveFault {
    impaired_target: Option<Target>,
    repair: Option<Fault>,
}

pub fn find_longest_stall(seed: u64) -> CheckResult<Stall> {
    let (mut simulation, random) = (start_cluster(seed)?, &mut Random::new(!seed));
    let start = simulation.get_time();
    let mut sequences = [FaultClass::Process, FaultClass::Peers, FaultClass::Storage].map(|class| FaultSequence {
        class,
        due_at: start + random.draw_duration(100..=4000),
        active: None,
    });
    let (mut longest, mut events) = (Stall::default(), Vec::new());
    // For each node, the later of the last commit and the end of its last fault.
    let mut stall_starts = [start; NODE_COUNT];
    while simulation.get_time() < start + RUN_DURATION {
        let (position, roles) = (simulation.get_oracle().get_position(), simulation.format_roles());
        for sequence in &mut sequences {
            if let Some(description) = sequence.run_due_work(&mut simulation, random) {
                events.push((simulation.get_time(), format!("{} {description}", simulation.describe_state())));
            }
        }
        simulation.run_for(STEP)?;
        let now = simulation.get_time();
        if simulation.format_roles() != roles {
            events.push((now, simulation.describe_state()));
        }
        for (node_index, stall_start) in stall_starts.iter_mut().enumerate() {
            if now - *stall_start > longest.duration {
                let recent = events.iter().filter(|(time, _)| *time >= *stall_start - EVENT_LOOKBACK);
                let events = recent.map(|(_, event)| event.clone()).chain([simulation.describe_state()]).collect();
                longest = Stall { seed, duration: now - *stall_start, events };
            }
            let is_impaired = sequences.iter().any(|sequence| sequence.impairs_node(node_index));
            if is_impaired || simulation.get_oracle().get_position() > position {
                *stall_start = now;
            }
        }
    }
    Ok(longest)
}

fn start_cluster(seed: u64) -> CheckResult<Simulation> {
    let mut simulation = Simulation::new(Scenario::new_healthy(seed, NODE_COUNT));
    simulation.run_scripts(0..1, |_| create_schema())?;
    for node_index in 0..NODE_COUNT {
        let order_ids = (0..ORDERS_PER_CLIENT).map(|number| node_index as i64 * ORDERS_PER_CLIENT + number);
        let orders = order_ids.map(|order_id| create_order(order_id, 0, Route::Log));
        simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(orders.collect()));
    }
    Ok(simulation)
}

impl FaultSequence {
    fn impairs_node(&self, node_index: usize) -> bool {
        let target = self.active.as_ref().and_then(|active| active.impaired_target);
        target.is_some_and(|target| target == Target::AllNodes || target == Target::Node(node_index))
    }

    /// Starts or ends a fault if that is due, and describes what it did.
    fn run_due_work(&mut self, simulation: &mut Simulation, random: &mut Random) -> Option<String> {
        let now = simulation.get_time();
        if now < self.due_at {
            return None;
        }
        if let Some(active) = self.active.take() {
            self.due_at = now + random.draw_duration(100..=4000);
            let repair = active.repair?;
            simulation.inject_fault(repair);
            return Some(format!("{repair:?}"));
        }
        let duration = Duration::from_millis(random.choose(&[60, 200, 400, 1000, 2500, 4000, 7000]));
        let leader_index = simulation.list_nodes(NodeRole::Leader).first().copied().filter(|_| random.draw_bool(0.5));
        let node = Target::Node(leader_index.unwrap_or_else(|| random.draw_index(NODE_COUNT)));
        let (target, fault, repair) = match self.class {
            FaultClass::Process => {
                let (kill, pause) =
                    (NodeFault::Kill { downtime: duration, closes_sockets: true }, NodeFault::Pause(duration));
                let (target, fault) = random.choose(&[
                    (node, kill),
                    (node, kill),
                    (Target::AllNodes, kill),
                    (node, pause),
                    (node, pause),
                ]);
                (target, fault, None)
            }
            FaultClass::Peers => {
                let fault =
                    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
                (node, fault, Some(Fault::HealNetwork))
            }
            FaultClass::Storage => {
                let fault =
                    random.choose(&[NodeFault::DisconnectStore, NodeFault::LosePutReplies, NodeFault::LosePuts]);
                (random.choose(&[node, node, Target::AllNodes]), fault, Some(Fault::ReconnectStore))
            }
        };
        simulation.inject_fault(Fault::Node(target, fault));
        let impaired_target = Some(target).filter(|_| !matches!(self.class, FaultClass::Peers));
        (self.due_at, self.active) = (now + duration, Some(ActiveFault { impaired_target, repair }));
        Some(format!("{target:?} {fault:?} for {duration:?}"))
    }
}
